# postgres-8: the agent never reached the new primary

**How it showed.** With the first host paused, or back as a primary that waits for its standby, every `Open` timed out there, and the second host was never tried.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** The driver limits only the TCP handshake for each host, and always begins with the first.

**Fix.** The connector tries the hosts itself, from the one that last worked, and gives each 20 s for its login and `Open`. It also leaves a host on which the agent has made no step for 20 s, if another accepts writes. A host name that contains `@` is refused, since it held part of a password.

**Tests.** `the_agent_reaches_the_new_primary_while_the_first_host_hangs`, `the_agent_returns_to_the_new_primary_although_the_old_one_has_restarted` and `the_agent_leaves_an_old_primary_which_gets_no_step_and_takes_no_send`.

**Cost.** `load_balance_hosts` no longer affects the agent. While two hosts accept writes and the restore check waits, the agent changes host every 20 s.
