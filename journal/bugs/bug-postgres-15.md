# postgres-15 and database-7: a second `install` changed privileges

**How it showed.** Without `--role-prefix`, it gave another ledger's roles this ledger. It also took `EXECUTE` on the owner's function from the role that calls it, and gave applications back a view that the owner had revoked.

**Who found it.** An independent review of the PostgreSQL ledger found the first, and a check of databases from outside the others.

**Cause.** The prefix was not stored, and every run set the privileges of every object.

**Fix.** The first run stores the prefix, and a later one refuses another. An upgrade finds it from the existing grants. If two prefixes have grants, it asks which is right, and revokes the other's. A first run does not default to roles that another database's ledger has.
A run sets privileges only on the objects and for the roles that it creates, and creates the objects as the schema's owner.

**Tests.** `installing_again_without_the_prefix_gives_another_ledgers_roles_nothing`, the tests of `upgrade.rs`, and `testing/regressions/database/install_again.py`.

**Cost.** `install` no longer mends privileges that were changed by mistake.
