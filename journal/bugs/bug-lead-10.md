# lead-10: `reconcile` hung when its peer stopped

**How it showed.** An outside review found it. With `--timeout 5` it still ran after 90 s.

**Cause.** A stream of blocks reconnects for ever.

**Fix.** `reconcile`, `statement` and `adopt` ask the ledger for its header while they read, and end once it has been silent for their timeout.

**Tests.** In `testing/regressions`, `lead/lead_10_reconcile_hangs.py`, which is run by hand, since it needs the peer to stop at the right moment.

**Cost.** One header a second. A ledger that gives headers but no blocks still holds the command, and `recovery examine` has no such bound yet.
