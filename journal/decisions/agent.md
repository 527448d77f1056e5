# The agent: one transaction for each block

**Problem.** A ledger's owner should write only a small connector, and keep everything in one store, so that one backup is consistent. The prototype agent had no limits, handovers or restore check, and kept every lane in memory.
The host's snapshot is about 800 KB ([host.md](host.md)), which is too much for each commit.

**Choice.** Each block is one transaction, a *step*. It stores the block's input, applies the effects and takes waiting sends. The agent then executes the block from the input and the connector's result, and signs.
The next step stores that result with the block's other products. The state is a replay of those records, so there is one way to recover from a crash, a lost reply, a timeout or a takeover: start again from the store.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does a connector store? | Opaque records under two numbers, and only the last result | Every step's request and reply: serving one lane's backlog would read all lanes' data, and nothing could be pruned separately |
| How does the host learn of refusals? | Execute twice. The first pass assumes no refusal, and a message that is over a cap there stays refused | Ask the connector first: a second round trip, and the answer may change before the commit. Let the connector enforce caps: every connector would need the rules |
| Sends over a budget | Take one share of a lane, hold what the host does not admit, and take no more from that lane until it has gone | Give the connector an exact allowance: it would need the cost function, and a wrong count would have no remedy |
| When is an outcome reported? | In the step that learns it, from the first pass | In the next step: one more commit before the sender knows, and a refund that arrives before its reason |
| Who takes over? | An agent that hears nobody at the ledger's address. `Open` always takes the lease | A lease with an expiry: a clock in every connector. A session lock: a paused agent would hold it for ever |
| An idle ledger | A read-only `Poll`, and one empty step a second whose header is not stored | No steps at all: only a newer header refutes a certificate forged for a later height. `LISTEN`: it needs a fifth, streaming call |
| Lanes in the store | Pages of 256 messages, each with the tree's peaks before it | A record for each lane in each step: five more rows in every commit. A record for each tree node: two rows for each message |
| A failed call | End the session, with its listener and threads | Retry in place: a second recovery path, in which subscribers could see heights go back |
| A connector that alters records | An HMAC on each | Trust them: an altered snapshot would make the agent sign a lane that does not extend its last |

These were decided by reasoning. The alternatives were not built or measured.

**The two passes must agree.** A refusal only leaves more room under a cap, but it also appends a message, and unacknowledged refusals can pause a lane within a delivery. The second pass would then stop before effects that were already committed.
So the agent fixes each lane's pause at the start of a block (`defer_pauses`), and a limit order has a step to itself. An assertion checks that the second pass reaches every effect.

**One local file.** Validators see only checkpoints, so the restore check cannot notice a store that lost only later headers, or a connector that changes its last result. The optional, unsynced file `last_signed` notices both, unless it is lost too.
A header goes into it before any record that builds on it goes to the connector: see [the review](../reviews/review-connector.md).

**Memory.** With a backlog of 400 MB in messages of 4,000 bytes, the agent's peak was 167 MB while a step could take 4 MiB from one lane, because a step holds several copies of what it takes.
With 1 MiB for each lane it stays under the test's bound of 130 MB. This was a debug build, and a backlog of millions of messages was not run.

**Limits.** A long run of steps is replayed with full verification, so a restart of a busy agent may take a second or two. The whole ledger is one sponsor, so fairness among its own users is the connector's job.
The check for repeated sends remembers only each lane's last take.
