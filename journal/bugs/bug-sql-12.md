# sql-12 and use-1: after the restore of a dump, any application could pay from any account

**How it showed.** A dump was restored without its roles, or with `--no-acl`. After `install`, one login emptied the account of another.

**Who found it.** An outside check of the connectors.

**Cause.** By default `PUBLIC` may call a function, and `install` left existing objects alone.

**Fix.** `install` sets the privileges of every object that has the defaults again. `open` refuses a database in which `PUBLIC` may call a privileged function.

**Tests.** `sql_12_dump_opens_pay_to_all.py`, `use_1_restored_dump_opens_pay.py` and `the_agent_refuses_a_database_in_which_anybody_may_pay_until_it_is_installed_again`.

**Cost and limits.** A grant of these functions to `PUBLIC` does not outlast `install`. Grants to named roles stay, as the guide promises, even if the default privileges of the new database made them.
