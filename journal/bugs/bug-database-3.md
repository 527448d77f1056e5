# database-3: the agent read from the old primary, and sends stayed `sent` for good

**How it showed.** After a failover the old primary booted, and the agent's reading connection was ended. It reconnected to the old primary, and 5,000 sends never got an outcome, while `health` was green.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** `Load` made a new connection without `Open`, and the agent took a missing page of leaves for a forged root.

**Fix.** A session's reader must reach the same run of the same server as its writer, and is never replaced. The loss of any of the three connections ends the session. A page that was written and not released is an error if it is missing: the agent stops before it reports outcomes, and tells a caller that it is unavailable.

**Tests.** `the_agent_reads_only_from_the_server_on_which_it_commits`, `a_missing_page_is_an_error_unless_it_was_released`, and `testing/regressions/database/reads_from_old_primary.py`.

**Cost.** The loss of an idle connection now costs a replay. Not measured.
