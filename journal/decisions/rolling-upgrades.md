# Rolling upgrades

**Problem.** Every upgrade stopped the whole network, and nothing showed that this release can run beside its successor.

**The rules for later releases.** Until a ledger switches its rules, a release must execute its blocks to the same headers, and write the same snapshots, since peers vouch for a snapshot by its hash.
A node's other files may change at once. The node converts them when it starts, and raises their version, so that the earlier release refuses them. A release with new rules always raises the store's version: the earlier one would take a block that it cannot decode for damage.

**The test.** [`testing/next-release/build`](../../testing/next-release/build) alters a copy of the source. Under its rules 3 a checkpoint has another layout and length, and checkpoints and headers have other tags. Its store's identity and its agent's records have other bytes.

| option | why not |
| --- | --- |
| A Cargo feature | CI builds with all features, so the tested program would have rules 3, and the product would hold code for them. |
| A switch at run time | The "earlier" program would know the new formats, which is what must be ruled out. |
| A patch file | It breaks whenever a neighbouring line moves. A replaced phrase breaks only when that phrase does. |

The copy costs one debug build of our own crates, at idle priority, beside the planted bugs.

**What it found.** Headers, their encodings between nodes, and confirmations took any rules but the first for rules 2. A second switch would also have emptied each ledger's history, lane logs and lane states.
Evidence, lane logs and history proofs still name rules 2 in their layouts, so real rules 3 must give them a form.
