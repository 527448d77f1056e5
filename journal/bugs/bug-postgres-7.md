# postgres-7: a step that took over 30 s was repeated at the same size for ever

**How it showed.** With an owner's function that takes 20 ms for a credit, or 2 ms and an error, a backlog of 2,048 payments never cleared.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** A step's size was fixed, and the next `Open` ended the unfinished step.

**Fix.** A lane's share falls to an eighth after a timeout, and to half after any other failure or a step of 10 s. It doubles after each full step of under 4 s, and outlasts sessions.

**Tests.** `a_function_that_takes_20_ms_for_a_credit_clears_a_backlog` and `a_function_that_takes_2_ms_for_a_credit_clears_a_backlog_of_payments_that_it_refuses`.

**Cost.** After a failure, up to three steps are smaller than they could be. Not measured.

**One message that takes over 30 s** still stopped the whole ledger, since a step of one message cannot shrink. Now a lane that was in two slow, failed steps without moving is tried alone, and waits 4 to 16 times as long as each further failure took.
`a_message_that_no_step_can_finish_holds_only_its_own_lane` failed before. The message is never refused for its time, and each attempt still holds the other lanes for 30 s. After the owner mends the function, the lane waits for up to eight minutes, or until the agent restarts.

Two ways to spare the other lanes those 30 s were rejected on paper. A limit of a few seconds for each later attempt would hold the lane for good once the owner has mended the function to 10 s. An attempt on a second connection, rolled back, still holds the locks of the owner's tables that the other lanes' credits may need, and runs the function outside any step.
