# postgres-13 and database-2: the owner's code could hide that a step was not durable

**How it showed.** After `set local synchronous_commit = off` in a trigger, a crash lost a step that had been reported. After `set local client_min_messages = error`, the agent signed a step whose wait for the standby had been cancelled.

**Who found it.** An independent review of the PostgreSQL ledger found the first, and a check of databases from outside the second.

**Cause.** The settings were checked before the owner's code ran.

**Fix.** `commit`, `open` and `confirm` end by running the deferred triggers, setting both settings back, and checking again. A step that has run the owner's function is also followed by the watermark's transaction, which runs none of it.

**Tests.** `a_step_is_durable_even_if_the_owners_code_turns_synchronous_commit_off`, `no_setting_of_an_owners_deferred_trigger_hides_a_cancelled_wait`, and `testing/regressions/database/hidden_warning.py`.

**Cost.** Four short statements in each step. Not measured.
