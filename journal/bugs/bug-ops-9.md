# ops-9: `reconcile` dropped a statement's lines in silence

**How it showed.** A check of the operator's tools found it. For a lane that was reconciled already it exited with 0, and debited nobody.

**Cause.** That case never read the statement.

**Fix.** It fails, and names `limits debit`, unless the ledger has debited each of those lines. So a plain repeat still succeeds.

**Tests.** In `testing/regressions`, `ops/ops_9_statement_lines_dropped.py`.

**Cost.** None.
