# postgres-16: one send that never ended stopped the pruning of all records

**How it showed.** With one two-year-old send to a silent ledger, `prune` kept all 1,000 released, year-old records of another lane.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** `prune` kept every record that was newer than the oldest send.

**Fix.** A send with no outcome holds records back for at most a week beyond the cutoff. A record that the agent has not released is never pruned.

**Tests.** `a_send_that_never_ends_keeps_no_record_of_another_lane_from_being_pruned`.

**Cost.** Such a send may lose its proof.
