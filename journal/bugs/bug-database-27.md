# database-27: a database called a receipt that it held "too old to know"

**How it showed.** After 2,048 steps without an event, which an idle ledger makes in 34 minutes, some lookups of a receipt got 410 although nothing was pruned. With fast steps, five of seven did.

**Who found it.** A tester of the clients and connectors.

**Cause.** The search noted the oldest header in memory, read the store, and then asked for that header. A step had dropped it meanwhile, and a heartbeat is not stored. The binary search took "pruned" for "too low".

**Fix.** `header_from` copies the header before it reads the store, so it never answers "pruned".

**Test.** `testing/regressions/database/too_old_after_idle_steps.py`, which failed in three of three runs before.

**Cost.** One copy of a header in each step of a search.
