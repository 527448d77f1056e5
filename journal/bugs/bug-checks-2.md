# Tests that gave up on a true "cannot tell" (three of the four failures of checks-2)

**How it showed.** In a run of CI at a load average of 200, three tests of `accountability` failed on a command that rightly said that it could not tell.

**Cause.** The tests were wrong. They asked once, and a command gives a ledger only a few seconds.

**Fix.** In `accountability` alone, the driver repeats a command that only reads while it fails for want of an answer, and the tests ask again while a stage or a count is unknown. The
first definite answer is still final, right or wrong, and a command that never gives one still fails the test. The names of the three tests were not
recorded, so we changed every such read in `accountability`.

**What failed on the way.** At first the driver repeated reads in every end-to-end test. A review found that weaker about availability: a read could go unanswered for 180 s
unnoticed. Everywhere else, `Workspace::run` asks only once, as it did before.

**Not explained.** The fourth failure of that run, a true delivery that was not applied in 180 s, is another matter.
