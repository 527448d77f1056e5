# agent-6: a backup from before a change of committee could not be recovered

**How it showed.** One validator of four had been replaced since the backup, and another was down. `recovery order` timed out, although the network worked. An independent review of the agent found it. Replicas had the same fault.

**Cause.** The restore check asked only the committee of the backup, whose leavers confirm nothing.

**Fix.** While an order that abandons blocks waits, the ledger also asks the committee that it names, and either quorum can confirm the new era. A signed header from either still proves a loss, so a replayed order gains nothing.
If the whole committee of the backup is gone, the replicas never learn of their loss. `recovery propose` and `order` then take the lost header from the sitting validators, provided that a quorum of the replicas wait below it.

**Tests.** `a_ledger_whose_backup_is_older_than_a_change_of_committee_can_be_recovered`, a unit test in `restore_check.rs`, and `restore_under_load.py rotation`.

**Cost.** None in formats or speed. Until the order is given, `health` says of such a ledger only that it waits for the validators.
