# Two agents backed off past the end of an outage

**Found by** the check of the connectors at `42474383`.

**How it showed.** A database restarted while the validators were out of reach for 80 s. With a standby agent behind a balancer, the ledger stood for over 30 s after they were back.

**Cause.** Neither agent is ready during its restore check, so they fenced each other in turn, and each doubled its wait. That backoff is meant for a slow start. Only one of the two could sign, and it was asleep.

**Fix.** After a fencing during the check, an agent waits no longer than its own state took to load, and one `takeover_ms` for the other's check. One that could not sign leaves seven. A fencing while it loads, or during its first step, doubles the wait as before.

Not counting such fencings at all would leave each agent 3 s to load and check, for ever.

**Limit.** If both agents could sign, cannot see each other, and need over 6 s for each check, they can take turns until one check is quicker.

**Tests.** `the_backoff_grows_for_a_slow_start_and_not_during_an_outage_of_the_validators`. The first script takes minutes, and was run once by hand: the payment took 7 s, where it had taken 33.
