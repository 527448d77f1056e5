# A planted bug's panic was printed like a failure

**Found by** the search for the cause of a failed CI run, whose log showed the panic "the cursor moved within the delivery" near a failed test.

**Cause.** The simulation catches the planted bug `skipped-gap-check` by that panic, in seed 2, and `plant-bugs` let its standard error through in every run. The failed run's trace has the frame `tidewater_sim::run`, and the next line names that planted bug.
The test had failed for [another reason](a-local-chain-was-saved-in-mid-block.md), as far as we can tell: it exited with 2 after 134 s, which fits a set-up that waited 120 s.

**Fix.** A search's errors are printed only if its bug was not caught, and a catch no longer reads "failed". The `expect` stays as it is, since it keeps a wrong execution from the disk. The fix costs nothing, and has no test of its own: the log of any full run shows it.
