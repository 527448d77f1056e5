# sql-5: a lost send's id got another payment's outcome

**How it showed.** A check of the databases found it. After a restore by the runbook, 50 confirmed salaries that never arrived were `delivered` under their ids.
Steps were used again too, so a listener that kept its place elsewhere missed rows unless its operator lowered it.

**Cause.** Both counters went back to the backup's.

**Fix.** The step that marks a restore's sends moves both to 10¹² times the new era, which no lost history had. The agent's own number of a step is its block's height, and stays as it was: the database adds the offset to what it stores and announces.
The SQLite example moves its ids likewise.

**Test.** In `testing/regressions/sql`, `sql_5_send_id_reused.py` and `listener_across_a_restore.py`. In the SQLite example, `test_a_new_send_never_gets_a_lost_ones_id`.

**Cost.** A restored database copies each step's effects once more, to renumber them. That was not measured.

**What remains.** A copy that takes sends before anything has noticed its restore gives those the lost ids.
