# The lost history came back after a recovery (ledger-33, ledger-34)

A tester of [the voting eras](bug-ledger-4.md) found both, on real processes and with no attacker.

| how it showed | cause | fix | test in the node's `nemesis` tests |
| --- | --- | --- | --- |
| ledger-33: a recovered ledger was restored again, from a backup of the history that it had given up. It signed in the old era, and a confirmed payment was undone | The restore check took a header at a pruned height for an ancestor. Heights fall back in a recovery | A header of a later era than the data's is always lacking | `a_backup_of_the_lost_history_signs_nothing_after_a_recovery` |
| ledger-34: two wiped replicas took the lost blocks from a third. The one intact replica could not restore them, and `health` advised another recovery | A replica gave up its history only on the word of f + 1 peers | It also stops if a validator has shown a header of a later era at or below its own height, and one peer is in that era | `replicas_with_the_lost_history_stop_beside_a_single_one_of_the_later_era` |

**Cost.** In the second case the operator must empty the folders of the replicas that have stopped. No format changed.

**What remains.** The wiped replicas still take the lost blocks while the intact one is down.
