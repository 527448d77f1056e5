# use-4: `Undecided` hung a process pool

**How it showed.** A check of plain use found it. A pool never returned, so the transaction to retry was lost.

**Cause.** Unpickling calls an exception's constructor with its `args`, which did not match.

**Fix.** Every error with a constructor of its own is unpickled without it.

**Tests.** In `testing/regressions`, `use/use_4_python_errors_in_a_pool.py`, and `sdk/python/tests/test_processes.py` for the other errors.

**Cost.** None.
