# `backup` and `restore` left out a joined ledger that had neither data nor markers

**How it showed.** A reading of the fix of [lead-7](bug-lead-7.md) found that with read-only keys `backup` succeeds without a joined ledger whose data is missing. So did `restore` if no backup had that ledger, and both did with keys that were put back.

**Cause.** Only a marker beside its key told such a ledger from a candidate.

**Fix.** Either command succeeds only if it has handled another ledger, whose newest header has a lane to each ledger that has joined. A supposed candidate that is among those, and has a key on this host, fails the command. No node needs to run.

**Test.** `a_joined_ledger_without_data_or_markers_is_not_left_out_as_a_candidate`. It removes the markers, and mounts nothing.

**Cost.** `backup` needs `--ledger` between a ledger's admission and its first start on that host. If every copy is from before the join, none shows it.
