# governors-94 and governors-95: the restore check began before the replica had replayed its blocks

**How it showed.** Each time a restored ledger signed again, and 500 EUR were doubled. In governors-94 the payee's ledger had joined since the replicas' last snapshot, and the validators had lost their votes.
In governors-95 the committee had changed since that snapshot, and the restored ledger was restarted while its only witness was down.

**Who found it.** A tester of the operator's tools, who attacked the fixes of [promises-25](bug-promises-25.md) and promises-17.

**Cause.** A replica began to poll the validators with the state of its snapshot. It chose its witnesses from that register, and after the replay it passed over the newcomer as one that it already had.
It also verified the certificate in `shown-proofs` against the snapshot's committee, and dropped it.

**Fix.** The poll begins after the replay. It begins again whenever the register has a ledger that is not among its witnesses, which covers a join that the replica learns from a peer.
A second tester read that the first version then overlooked a change of members that came with the join. That is mended too, and has no test.

**Tests.** `governors/newcomer_since_snapshot.py` and `governors/proof_forgotten_after_a_change.py`.

**Cost.** A restart waits for one round trip to the validators, which used to pass during the replay.
