# api-14: every local user could read a private ledger's blocks (use-11)

**How it showed.** A check of clients and privacy found it. Under the umask 022, blocks had the mode 644 in folders of 755.

**Cause.** Stores were made with the default mode.

**Fix.** Opening a replica's store, mirror or log of votes, or an agent's store, closes it if it is open to all. That covers the stores of earlier releases too.

**Tests.** In `testing/regressions`, `api/api_14_store_is_world_readable.py` and `use/use_11_private_store_is_readable.py`.

**Cost.** Another user's backup job needs access through a group.
