> **Partly superseded** by [votes.md](votes.md) and [validators-only-sign.md](validators-only-sign.md).

# From votes to certificates

All figures are from one 32-core machine that other builds and networks were using heavily. They are good for
choosing, not for quoting.

## The problem

With 13 of 40 validators attacking, a certificate needs every honest vote. So no honest vote may be lost, shut out
or kept waiting by anything that the 13 send. The obvious collector fails this three ways: it spends a pairing on
every vote, it keeps "the last N heights" that a liar can fill with far-future ones, and it blames a seat for a bad
signature that somebody else sent in its name.

## What a certificate costs

`cargo bench -p tidewater-committee`, for one checkpoint:

| | time |
| --- | --- |
| checking 27 votes singly | 36 ms |
| aggregate first, 40 honest votes | 1.2 ms |
| 13 well-formed bad signatures arrive first, the first time | 30 ms |
| the same 13, every time after | 1.1 ms |

At 150 checkpoints a second the first row is five cores for each collector. So a collector aggregates first, and
checks singly only after a failure. An offender's votes are then set aside unread. Halving the failed aggregate
was only reasoned about: it wins with one offender, loses with 13, and saves a cost that is paid once.

Setting aside for ever is wrong: a repaired validator may be needed when others fail. Checking suspects whenever
they would complete a quorum is wrong too: they are always first, so that is 13 pairings for each checkpoint. A
suspect is heard only when honest votes have waited 250 ms with no certificate, which 13 cannot bring about.

Memory is bounded by seat, not by height: each seat has a shelf of 128 votes and can push out only its own.

## Who connects to whom

The first plan had validators push votes to the collectors in turn, over client-authenticated connections, while
relayers pulled from vote streams. That is two ways to authenticate a vote, and each validator must know whose turn
it is and check a certificate to learn that the turn went well. Now everybody pulls. The dialler pins the
validator's identity, so one piece of code (`follower/`) serves relayers and the committee, and nobody has to agree on turns.

Two seats collect at a time, in turns of 4,096 heights, since a turn costs 40 handshakes. They take votes in
batches five times a second and certify only the highest. Deliveries do not wait for them.

Two more seats join in after each two seconds in which nobody before them served a valid, fresh certificate, until
14 have: one of those is honest. A standby costs one signature check in that time, or one for each collector that answers at once.

The first version had no standbys. Any validator collected while somebody read its certificates, which left the timeout to the
reader and looked simpler. The `flood` attacker then read everybody's. All 27 honest validators collected, each paid for
the garbage senders, each found its own evidence and each asked everybody to line up: with 13 attackers of all kinds, at 300
messages a second, the median from final to applied was 1.2 s. A stranger must not choose who works. With standbys the same scenario's median was 68 ms, though the
machine's load average had also fallen, from about 130 to 60, and each is one run.

## Lining up

Validators that follow a source sign every checkpoint, and on an idle source they meet at the tip. They miss each
other only when their streams skip or hang. Asking for the best-supported height looks natural, but when the honest
are scattered the 13 own that height. So a stalled collector asks the source for its tip, and asks everybody to sign that.

## The journal

One record and one `fdatasync` for all that is ready, with the signing done meanwhile. 600 writes of 512 bytes, twice:

| file | median sync | dirtied for each sync |
| --- | --- | --- |
| appended to | 0.20, 0.25 ms | 4 KiB, and the file system's own journal |
| zeros, written in one call | 0.11, 0.20 ms | 110, 92 KiB |
| zeros, written a page at a time | 0.10, 0.21 ms | 4 KiB |

The middle row is the page cache keeping one large write as large folios. The file is made the third way.

Remembering only the newest height would be enough to sign forwards. To sign an older height on request, a validator
must know what it signed on both sides of it, so it keeps its last 64 checkpoints and refuses anything lower.

## What a validator costs

The aim was 0.6 ms of CPU for each checkpoint. It was missed: a validator out of turn, with three relayers listening,
took 1.6 ms, while the machine's load average was near 190. The BLS signature alone is 0.35-0.49 ms on a quiet
core. The rest is the finality proof, two checkpoint streams in, a frame to each relayer, and waking up for each
of them with cold caches. Keys in G2 would cut the signature to 0.15 ms, and were given up for Ethereum's suite.
