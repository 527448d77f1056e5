# Damage that could be repaired halted a ledger, and a sound store was condemned (ledger-7, ledger-11, ledger-12, ledger-13)

An independent review of the replica found all four, with no attacker.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| ledger-7: after a power failure and one flipped bit in each store, the ledger never restarted, and its operator was told that blocks were lost | A rebuilt store had no decision, so a block that was executed and not yet sealed could not be shown to be final | A start also reads the newest decision of each quarantined store | `a_power_failure_that_leaves_a_flipped_bit_in_each_store_does_not_halt_the_ledger`, `a_ledger_that_rebuilds_its_stores_and_has_lost_its_votes_goes_on` |
| ledger-11: damage in the newest snapshot of three replicas hid the intact older one | A state sync tried only the newest trusted manifest | It tries each, newest first | `a_ledger_whose_newest_snapshot_is_damaged_falls_back_to_the_older_one` |
| ledger-12: a read beside pruning was taken for corruption, and poisoned the store | Pruning hid a file before it counted the removal, so the reader did not retry | A query that finds corruption is run once more before it is believed. That covers every kind of file, where counting earlier would have to be right in each | `a_read_that_races_with_pruning_is_not_taken_for_corruption` |
| ledger-13: an unreadable sector ended the process at every start | `EIO` on a read was an I/O error, and not damage | It is damage, and a salvage skips the sectors that it cannot read | `a_sector_that_cannot_be_read_is_damage_that_is_repaired` |

**Cost.** A state sync that fails tries the older snapshot before it begins again. No format changed, and speed was not measured.

**The log of votes.** At first an unreadable sector in `votes.wal` still stopped the replica. A start now replaces the file with a copy that has zeros for each unreadable page,
and the log counts as [damaged](bug-ledger-1.md). The test is `an_unreadable_sector_in_the_log_of_votes_is_damage_and_does_not_stop_its_replica`.
