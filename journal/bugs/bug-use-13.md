# use-13: `reconcile` signed a list that nobody saw

**How it showed.** A check of plain use found it. Into a closed pipe it exited with 0, and no repeat listed the lost payments.

**Cause.** A closed pipe was never an error, and the list was kept nowhere.

**Fix.** No command signs a text that it could not print. `reconcile` also saves its list beside the plan before it signs, since under `--json` it prints only afterwards.

**Tests.** In `testing/regressions`, `use/use_13_reconcile_into_a_closed_pipe.py`.

**Cost.** One more file for each peer.
