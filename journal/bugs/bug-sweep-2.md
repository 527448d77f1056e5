# sweep-2: a lone store's lost oldest file passes for pruning (open)

**Found by** [the sweep](damage-sweep.md).

**How it shows.** A ledger's only store, without a mirror, loses its oldest `inbox`, `archive` or `pages` file. `restore` is given a backup that has the file, keeps the store and exits with 0. The ledger runs without that data.
Without the oldest `pages` file, the start also removes the lane's archive, which no longer adjoins it.

**Cause.** Pruning removes the oldest files, and a store does not record how far it has pruned. So it passes its verification.

**Not fixed.** No fix has been built. Two were considered:

- Lending every backup that reaches further back would mend `pages` and `archive`. It would not mend the inbox, whose backfill only appends, and only after a state sync.
- Recording each log's first file before pruning would make the loss damage, which `restore` already mends. It changes the store's format, and is the one to try.

**Test.** `testing/regressions/store/damage_sweep.py lone --only delete:inbox`, which is expected to fail.
