# postgres-14: an error that an application did not read held up every step

**How it showed.** A doomed serializable transaction read `tidewater.received`, and did not read its error of 20 MB. The step waited for that page for all 60 s. The guide's `alter role LOGIN nologin` waited for the attacker too.

**Who found it.** The guide admitted the first. An independent review of the PostgreSQL ledger reproduced it, and found the second.

**Cause.** PostgreSQL sends an error before it releases any lock, and a serializable conflict is found under a page's lock. A login can lock its own row of `pg_authid`.

**Fix.** Once `--confine-apps` has run, every view and `send` refuse a serializable transaction of a login that is not trusted, before they read anything. The guide now rejects the login in `pg_hba.conf` first.

**Tests.** `an_error_that_an_application_does_not_read_holds_up_no_step`, and `the_guides_steps_shut_out_a_login`, which runs the guide's own lines.

**Cost.** A confined application cannot use serializable transactions.

**What failed on the way.** This closes one way, and known-13 stays open. A login can still leave an error unread while it holds a lock on the database, or refill the lock table. SQL cannot close another session's socket, and a login can reset `tcp_user_timeout`. Only a proxy in front of the server would end those.
