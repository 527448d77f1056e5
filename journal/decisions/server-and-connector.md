# The server and the connector: how any ledger is served and reached

**Problem.** One gRPC service mixed the relay's calls with the reference ledger's, and `net` defined it. Validators and relayers
reached ledgers through the reference ledger's SDK. The code that answered them was part of the reference node. A second kind
of ledger would have had to copy both sides, and to serve calls about accounts that it does not have.

**Choice.** `relay.proto` is a service of its own (43ce1abf). `connector` is its client, and `server` implements it (c98b107d).
The reference ledger's calls and its links between replicas are in `ledger-rpc`. `server` sees a ledger through two traits:
`LiveState` is the executed state in memory, against which submissions are checked, and `FinalChain` is what callers may see.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does the server read a lane? | The ledger returns a batch or a consistency proof | Single tree nodes: the reference store reads whole pages, and a database would need a round trip for each node. Building a proof from nodes is already one call in `protocol`, so nothing of the store's outbox moved |
| Who owns the pool of submissions? | The ledger, which lends it out under its own lock | The server: a leader must select submissions and transactions as of the same executed height |
| One trait or two? | Two: intake needs no history, and may not wait for I/O | One: it would not show which methods may block |
| How does a client learn the newest header? | A call of its own, `LatestHeader` | A kind of `Lookup`, as before: monitors need it from every ledger, and `Lookup` is the reference ledger's |
| How do the simulation's replicas wait? | A `Runtime` trait with three methods | The consensus library's runtime: a database agent should not depend on that library |

**Checked.** The simulation's fingerprints for seeds 0 to 15 are the same before and after c98b107d. Throughput was not measured.

**What changed.** The gRPC paths and some field names, so nodes of different builds cannot talk to each other. `Status` no longer
names the leader or says whether the replica votes: `Diagnostics.Condition` has both. A read error other than corruption, in the task
that keeps handovers' headers, is now retried after the next block, where it stopped the replica.

**Not yet shown.** The reference ledger is the only implementation of the traits. The limits on a block's submissions are its constants.
