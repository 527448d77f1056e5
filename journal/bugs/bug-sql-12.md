# sql-12 and use-1: after the restore of a dump, any application could pay from any account

**How it showed.** A dump was restored without its roles, or with `--no-acl`. After `install`, one login emptied the account of another.

**Who found it.** An outside check of the connectors.

**Cause.** By default `PUBLIC` may call a function, and `install` left existing objects alone.

**Fix.** `install` sets the privileges of every function that `PUBLIC` may call again, and those of a role that has none. `open` refuses a database in which `PUBLIC` may call a privileged function.

**Tests.** `sql_12_dump_opens_pay_to_all.py`, `sql_12_plain_dump.py`, `use_1_restored_dump_opens_pay.py` and `the_agent_refuses_a_database_in_which_anybody_may_pay_until_it_is_installed_again`.

**Cost and limits.** A grant of these functions to `PUBLIC` does not outlast `install`. Grants to named roles stay, as the guide promises, even if the default privileges of the new database made them.

**What failed.** The first fix took every object with default privileges for one that had lost them. A check of the clients found that this undid an owner's revocation after a complete restore, and granted nothing to roles that were created after a plain dump was loaded.
