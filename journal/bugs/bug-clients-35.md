# clients-35: after a restore, a reader of notices skipped new ones

**How it showed.** A restored ledger uses its heights again. A reader with a cursor from the lost history got empty pages, and never saw the notices below it. An independent test of the clients found it.

**Cause.** A cursor had no era.

**Fix.** It has one now, and a cursor of another era gets 410. An old cursor counts as one of era 0.

**Test.** `notices_after_restore.py`.

**Cost.** After any recovery of its ledger, a reader must begin again.
