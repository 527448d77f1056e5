# lead-7, lead-13, use-9: `backup` judged a ledger by its local data folders alone

**How it showed.** An outside review and a check of plain use found three cases.
A joined ledger whose data was missing was left out as "not admitted yet", with exit 0. A surviving mirror was overlooked. The backup of a dead replica was "copied and verified" at height 7, while its ledger was past 134.

**Cause.** The command looked only at the `store` folders of its host.

**Fix.** It also reads the mirrors. The marker beside a replica's key shows that it has run, so missing data is an error.
It first asks the replicas on other hosts for their height, and gives its own ten seconds to reach that. A copy that stays behind is kept, since it may be the best that is left, but the command exits with 1.

**Tests.** `lead/lead_7_backup_omits_joined_ledger.py`, `lead/lead_13_backup_ignores_mirror.py` and `use/use_9_backup_of_a_dead_replica.py`, in `testing/regressions`.

**Cost.** For each ledger, a silent host costs up to five seconds, and a replica that is behind ten. A host that reaches no other says that it cannot tell, and exits with 0, since a stopped network must be backed up too.
With read-only keys there is no marker, so [the other ledgers' blocks show the join](bug-joined-ledger-without-markers.md).
