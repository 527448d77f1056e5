# A replica whose execution had diverged went on voting (the second half of safety-23)

**How it showed.** A tester of outcomes upgraded a ledger while one replica was behind. That replica computed other headers than the quorum, and neither stopped nor said so.
`health` called it ready. The divergence itself is the first half of safety-23, and has [its own entry](bug-safety-20.md).

**Cause.** Only a downloaded block was compared with its finality proof. A voting replica executes before the proof exists, and its sealer ignored any proof of another header.

**Fix.** A valid finality proof of this ledger, for a block that the replica has executed with another result, stops the replica with an error that says what to do. It asks
for that proof 100 ms after the peers' signatures have failed to fit, and again after each start.

**Test.** `a_voting_replica_whose_header_differs_from_a_quorums_stops_and_says_so` in the node's `nemesis` tests.

**Cost.** None is known. No format changed.

**What remains.** If the diverged replica is needed for a quorum, no proof comes to exist, and the ledger waits for the replica that is down. Two signatures cannot tell a
replica that it is the wrong one, since one of them may be Byzantine.
