# use-3: forked Python workers got each other's answers

**How it showed.** A check of plain use found it. After a fork, `reported_balances` returned another account's balance.

**Cause.** The workers shared the parent's open connections.

**Fix.** Each process has its own pool. A fork also renews the lock of the nonces, and forgets which transactions were never sent.

**Tests.** In `testing/regressions`, `use/use_3_python_client_after_fork.py`.

**Cost.** None.
