# postgres-7: a step that took over 30 s was repeated at the same size for ever

**How it showed.** With an owner's function that takes 20 ms for a credit, or 2 ms and an error, a backlog of 2,048 payments never cleared.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** A step's size was fixed, and the next `Open` ended the unfinished step.

**Fix.** A lane's share falls to an eighth after a timeout, and to half after any other failure or a step of 10 s. It doubles after each full step of under 4 s, and outlasts sessions.

**Tests.** `a_function_that_takes_20_ms_for_a_credit_clears_a_backlog` and `a_function_that_takes_2_ms_for_a_credit_clears_a_backlog_of_payments_that_it_refuses`.

**Cost.** After a failure, up to three steps are smaller than they could be. Not measured. One message for which the function itself takes over 30 s still stops the ledger until the owner mends the function.
