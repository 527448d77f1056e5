# postgres-10 and known-14: an error in the owner's function refused a payment, or stopped every lane

**How it showed.** While an audit table was missing for a moment, a payment and a return were finally declined. So were payments that met a used-up sequence or a missing partition. An error of resources that one message caused repeated the whole step for ever.

**Who found it.** An independent review of the PostgreSQL ledger, a check of databases from outside, and the project's own documents.

**Cause.** An effect that failed alone was taken for a bad one, unless the error's class was in a list, in which case every lane waited.

**Fix.** Only the owner refuses: by returning the effect, or with a `RAISE` statement. Any other error fails the step with the name of the effect's lane. The agent rolls back its plan, leaves that lane out for a second, and goes on with the others in the same session.
The connector refuses the effect once the same error has held the lane for a minute, or for an hour if it is one of resources. A broken constraint that has outlasted its minute refuses at once for an hour, since each cent sent to a bad account would otherwise hold the lane anew.
A function that fails on an empty batch holds its lanes without refusing, and no longer makes the agent exit. A return that fails is kept, and offered again with a backoff.

**Tests.** `a_table_that_is_missing_for_a_moment_refuses_no_payment_and_strands_no_return`, `a_return_on_which_the_function_fails_is_offered_until_it_is_credited_once`, `an_unexplained_error_holds_only_its_own_lane_and_after_a_minute_leaves_its_credit_unposted`, and `testing/regressions/database/passing_failures.py --exhausted`.

**Cost.** A message that breaks a constraint delays its own lane by a minute, once an hour for each constraint. A passing cause that lasts over a minute still refuses. The agent copies a step's pending reports before each delivery. Not measured.

**What failed on the way.** Sorting errors by their class does not work: PostgreSQL reports a used-up sequence and a missing partition as bad data.
A second check from outside found that a hold outlived a message that had expired, so a later error of a second refused another (database-25). A hold now belongs to one message, and counts at most 5 s between two failures. `stale_hold.py` and `neither_another_messages_hold_nor_time_without_a_failure_counts` show it.
It also found that each payment that fails a `select into strict` held the lane for a new minute (database-23), so that error now counts as bad data too.
