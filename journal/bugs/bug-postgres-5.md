# postgres-5: an application took over the login `tidewater_app`

**How it showed.** A second application set the role's password, logged in as it, and spent another's 1,000 EUR.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** Under `up`, one role was both the applications' group and the login that owned every unassigned account. Any member of a role can set its password.

**Fix.** The three roles never log in, and `install` fails if one can. `up` creates the logins `ledger_agent` and `ledger_app`, and assigns the accounts to the second. It upgrades a server of an earlier release in the same way, at its next start.

**Tests.** `an_application_cannot_take_over_the_login_that_owns_the_other_accounts` and `install_refuses_a_role_that_can_log_in_or_that_another_ledger_has`.

**Cost.** The URLs that `up` prints have new user names.
