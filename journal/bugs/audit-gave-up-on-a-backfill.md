# The audit gave up on replicas that were still backfilling

**Found by** CI, on a machine with 300 runnable threads for 32 cores. `a_ledger_that_has_pruned_survives_damage_on_three_replicas_as_do_the_other_roles` failed with "this replica is still fetching its history".

**Cause.** The audit repeated a refused request for ten seconds, and a backfill has no promised deadline. The replicas had not stalled: with the whole scenario on one busy core, the three finished 7, 27 and 33 s after they voted again. On four cores one took 1.3 s.

**Fix.** A refusal is not counted while the replica's diagnostics say that it backfills, for at most two minutes. Any other refusal still fails the audit after ten seconds.

**Tests.** `the_audit_waits_for_a_slow_backfill` and `the_audit_gives_up_on_an_endless_backfill_and_on_any_other_lasting_refusal`. The scenario is unchanged.
