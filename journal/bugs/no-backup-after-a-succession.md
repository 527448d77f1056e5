# After a succession, `backup` failed or called nothing verified

**Found by** the check of the operator's tools at `42474383`.

**How it showed.** On a host of the ended ledger, `backup` copied no ledger at all. Once its replica had started with an empty folder, it said "copied and verified, up to height 0", and exited with 0.

**Cause.** The command knew nothing of the committee's mark, and asked only other hosts how far a ledger had come.

**Fix.** It passes over a gone ledger of which the host has no sealed store, and says so. It exits with 1 if a replica of its own says that it lacks a block, or cannot rule that out.
Any other ledger that cannot be copied still fails the whole backup, so that no folder looks complete and is not.

**Test.** `testing/regressions/succession/one_after_another.py`.
