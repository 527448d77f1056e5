# use-2, sql-3, sql-9, lead-4 and lead-3: a database signed steps that no standby had

**How it showed.** A credited payment was gone after a failover, because a change feed had confirmed its commit, or because emptying the list of standbys had released it. With `max_wal_senders = 0`, or after `RESET ALL` in a trigger, the agent ran on one copy. The guide let an operator promote the one of two synchronous standbys that was behind.

**Who found it.** Outside checks of the connectors and of plain use.

**Cause.** The connector read a setting before the commit, and took the commit's return for proof. Whether it checked at all was a variable of the session.

**Fix.** After each commit the connector waits until a physical receiver is seen to have flushed it, and only then shows and returns the step. The request says whether a second copy is needed. The guide promotes the standby with the most WAL.

PostgreSQL hides the position of a receiver without a slot from an owner who is not in `pg_read_all_stats`. Requiring either would stop servers that follow the earlier guide. There the commit's wait counts if a physical receiver is connected, no reload has happened, and no logical receiver can have confirmed it.
That exception lost payments, and [is gone](bug-uclient-1.md).

**Tests.** `use_2_change_feed_as_second_copy.py`, with hidden and with shown positions, `sql_3_released_wait_is_signed.py`, `sql_9_no_wal_senders.py`, `lead_4_reset_all_ends_second_copy_check.py`, and `lead_3_promoted_standby_lacks_payments.py`, which takes its query from the guide.

**Cost and limits.** Each step makes one more query, and under load may wait one more round trip to the standby. That was not measured. With hidden positions a reload costs a new session, and a listed logical receiver that confirms a commit and drops its slot before the check goes unseen. A listed logical receiver can still confirm an application's own commit.
