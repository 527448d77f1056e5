# known-18: another ledger's users filled a database's disk with messages that it refused

**How it showed.** A database grew by 104 MB for 50 MB of notices to an account that does not exist. At the default budget that is 700 GB a day.

**Who found it.** The project's own guide admitted it.

**Cause.** Each message is stored in `received` and in its step's record, and nothing was deleted unless the owner pruned.

**Fix.** The rows of refused transfers and notices have a quota of 1 GiB for each source. Beyond it, a step deletes the oldest that the agent has released. That halves the growth, and does not bound it: the records stay.

**Tests.** `a_source_over_its_quota_loses_its_oldest_refused_messages_and_nothing_else`. `testing/regressions/database/refused_bodies.py` shows what remains, and is expected to fail.

**Cost.** Each step with a refusal writes one more row.

**What failed on the way.** Deleting the records too caused [database-49](bug-database-49.md), and was undone. Holding a lane at its quota was rejected, since any user could then stop it within minutes. The earlier test wanted no growth at all, but a replay and a restore need each record for the retention.
Accepted messages still have no quota, and neither have the refusals on the reverse lane, the blocks' events, or messages that the agent itself refuses. The first are the owner's books, and the others share pages with its own payments.
