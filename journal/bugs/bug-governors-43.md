# governors-43: a validator could not read what root had written under a strict umask

**How it showed.** Typed as root with a umask of 027, `recovery trust` ended a validator that ran as its own user, and the proposal of `committee approve` was thrown away.

**Who found it.** A tester of the operator's tools.

**Cause.** New files got the writer's umask, and a proposal that could not be read counted as invalid.

**Fix.** Anchors, proposals and rotation records hold no secret, so they have mode 0644 whatever the umask. A proposal that cannot be opened stays in the inbox.

**Test.** `testing/regressions/governors/strict_umask.py`, which needs root, and failed before.

**Cost.** An operator who wants those files private must close their folder.
