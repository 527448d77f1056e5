# `recovery adopt` exited with 0 before the era had begun

**Who found it.** The test of [tcore-10](bug-tcore-10.md), whose first form went on with a lane that nobody had adopted.

**How it showed.** The command asked to be repeated, signed nothing, and reported success.

**Cause.** Only a source that did not answer counted as a failure.

**Fix.** It also exits with 1 if a source that `--from` names has not begun the plan's era.

**Test.** `testing/regressions/governors/adopt_signs_nothing.py`, whose new first step failed before.
The end-to-end driver and `adopted_too_early.py` required the old status. Both now require the new one.

**Cost.** A script that names a ledger which is not being recovered gets 1, although the other lanes are adopted.
