# sql-13: beside `prune`, a refused send became delivered

**How it showed.** With a cutoff of now, a listener saw 101 of 800 refusals again, as deliveries.

**Who found it.** An outside check of the connectors.

**Cause.** A step relied on a conflict with the row that `prune` was deleting.

**Fix.** Since outcomes are stored as runs, `record_outcomes` leaves out the sends that have an outcome in its snapshot.

**Tests.** `a_refused_send_that_is_being_pruned_does_not_become_delivered`. It has not been run against `5a7d5a61`.

**Cost and limits.** None.
