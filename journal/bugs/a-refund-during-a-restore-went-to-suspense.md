# A refund that arrived during a database's restore never reached its sender

**Found by** the check of the operator's tools at `42474383`, which followed the runbook as written.

**How it showed.** The account was opened after the backup, and its refused payment was in flight. The agent went on before the owner had opened the account again, so the refund went to suspense. The replay's debit was posted later.

**Cause.** While the gate was shut by a replay, a refused return was kept as unposted, and a refused refund was not.

**Fix.** Both are, in PostgreSQL and in the SQLite example. A transfer is still refused, since its sender gets it back.

**Test.** `testing/regressions/replays/refund_for_a_lost_account.py`.
