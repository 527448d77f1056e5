# Times for the stages that no header records

**The problem.** A status had times only for final, applied and refunded, which are blocks' times. Submitted, certified and acknowledged had none, and a
transaction could not be asked about until it was final. The times must be there for one who asks minutes later, from a command that has just
started, and 20,000 messages a second must not pay for them. The options were only reasoned about.

| stage | not this | but this |
| --- | --- | --- |
| submitted | The gateway's memory knows only its own clients. A time inside the transaction is the sender's word, and changes a signed format. | The pool notes when each batch came. When a block takes its transactions out, their waits go into one list for that block: 4 bytes each, 8 MB at most. |
| certified | Relayers make the certificates, and have no address. The two blocks around it say nothing when it matters: with no relayer they are minutes apart. | Each validator notes when its votes left: 16 bytes a checkpoint, 256 KB a source at most. The 27th earliest time is when a certificate could first be made. |
| acknowledged | A count in the header changes a signed format. An index in the store costs every block. | The block has an entry for it already. A replica searches 64 blocks at a time when asked, from just before the message was applied, and the answer is a receipt. |

So the live path gains a reading of the clock for each batch of transactions and each batch of votes, and those few bytes: no write to disk, no
hashing and no message. That is not nothing, but each batch already costs a signature. It was not measured by itself.

**Memory is lost in a restart**, so each time says where it comes from (`clock`, in [http.md](../../docs/building/http.md)). Where nobody remembers, the step gets the
next step's time, marked as a bound. A validator that restarts reports its first vote since, so it can make "certified" late. That is cut off by the
applying block's time, which is certain.

**A wrong guess.** Zero first stood for "this replica does not know the wait". But an idle leader can propose in the millisecond in which a transaction
comes, so the commonest case on a quiet network would have lost its time.

**Seen** at 20,000 a second, for a message asked about half a minute later: submitted, final 18 ms later, certified at 40 ms, applied at 63, acknowledged
at 139. All 23 that were asked about had all five times, none of them a bound. A test holds each stage back in turn, and checks its time against
the moment of its release.
