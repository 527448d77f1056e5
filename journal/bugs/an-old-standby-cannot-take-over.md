# A standby agent of `42474383` cannot take over from a new one (open)

**Found by** [the check of faults](../reviews/check-of-faults.md) and [that of the upgrade](../reviews/check-of-the-upgrade.md), as upgrade-8. Its id is faults-1.

**How it showed.** After a burst of over 1 MiB on one lane, the old standby took the lease and exited with "the connector is broken". Nothing was lost.

**Cause.** [Spare shares](../decisions/spare-shares.md) are stored as repeated names, of which the old program counts only the first.

**Fix to try.** Give spare shares only after a switch of rules. We kept them, and the changelog says to upgrade standbys first. On PostgreSQL, schema 23 refuses the old agent by name.

**Test.** None is in the project.
