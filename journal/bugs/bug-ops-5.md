# ops-5, ops-6: a restored ledger took silence for proof that it had lost nothing

**How it showed.** An outside check of the operator's tools restored a quiet ledger by the runbook. It signed its lost heights again, a relayer proved the fork, and evidence named honest replicas.
If the relayer restarted too, nobody noticed: Bob got the number of Alice's lost account, and spent what was sent to her.

**Cause.** A starting ledger went on if the validators knew of no later header. They see only checkpoints, and a quiet ledger makes few.

**Fix.** Their word now counts only beside proof from the replicas: f + 1 current stores, or f + 1 intact logs of votes. A quorum has stored each final block, and a quorum has logged a vote for it, so either set includes one that knows of it.
The two quorums may differ, so one store and one log do not add up. Logs count because stores of `488b43de` have no seals, and neither has one that is being repaired.
Without proof the replicas sign only the statement of a loss, which a recovery already accepted, and their governors order a new era. Nothing that is signed or executed changes.

A move must still need no order, although its store and log are copies. The log's high-water mark lies beside the key and is in no backup. A copy that ends at that mark is therefore the newest, and its store is sealed again.

A survivor that kept running then blocked the recovery: its three peers had lost their votes, and so followed its votes in an era that it never entered. A replica now rejoins once a quorum of its peers open a later era.
`plain/false_recovery_advice.py` showed that.

Showing the validators every header was the other idea. It only narrows the gap: a block is final before any validator sees it.
Letting one current store suffice would have kept more restores free of orders, but that replica may have been down for the lost blocks.

**Tests.** `testing/regressions/ops/ops_6_quiet_restore_reuses_account.py`, `restored_replicas_do_not_take_silence_for_proof_that_nothing_is_lost`, `an_operators_word_does_not_fork_a_ledger_that_has_one_current_store`,
and `a_ledger_of_one_replica_moves_with_no_order_but_does_not_go_back_without_one`. `ops_5_quiet_restore_forks.py` had begun to pass because nobody proved its fork any more, so it now also requires the refusal.

The checker's `repairs` play then stood, since it brings back three old disks and one current store. The replicas cannot tell that from the same play with the current one dead for the last blocks, so the order is needed.
The play keeps its faults, and now follows the runbook. It still finds every earlier receipt again, and also checks that no nonce from before the restore counts after it. Its load is not expected of that ledger once its nonces are void.
Three logs that are rolled back with their disks are found out only if a peer shows a later vote of each, so `abandoned_unseen.py` and `repeat_abandons_blocks.py` order a recovery only if `health` asks for one.

**Cost.** A ledger that loses three disks of four needs an order and a reconciliation, even if it has lost no block. A replica's status has one more field.

**What remains.** A rollback of whole disks, or of a host's whole directory with its marks, passes for current. A ledger with no block on any replica passes for new if no validator or other ledger remembers it.
The simulation's disks have no seals, so it does not play this rule.
