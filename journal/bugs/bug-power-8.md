# A candidate could not be made again after one failed write (power-8)

**How it showed.** An attempt to break the fix of power-5 failed the write of a `.member` or `.ledger` file. Repeating `committee candidate` then failed, and `ledger candidate` took the next number.

**Cause.** Both commands made keys and configurations first, and neither went on from what an earlier attempt had left.

**Fix.** They write the public file before any configuration, and take the keys of a node that has neither a configuration nor data.

**Test.** `testing/regressions/power/candidate_again.py`.

**Cost.** None. A cut between two of a ledger's configurations still leaves the rest to be written by hand.
