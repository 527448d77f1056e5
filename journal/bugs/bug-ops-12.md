# ops-12, lead-8: `restore` failed for a joined ledger, and beside a candidate

**How it showed.** In outside checks of the operator's tools, `restore` failed on three of a joined ledger's four machines. On a host with a candidate, it exited with 1 after it had restored the other ledgers.

**Cause.** It took every configuration in the folder for a replica that had run there. It read the first one's key, and asked a candidate for its admission.

**Fix.** `backup` and `restore` share two rules in `host_ledgers.rs`: a replica with neither a key nor data is another machine's, and a candidate is reported and left alone.

**Tests.** `each_replica_of_a_joined_ledger_is_restored_on_its_own_machine` and `a_candidate_on_the_host_does_not_fail_a_restore`.

**Cost.** With read-only keys, a joined ledger that has neither data nor a backup was reported as a candidate, until [a later fix](bug-joined-ledger-without-markers.md).
