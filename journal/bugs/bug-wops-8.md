# wops-8: `keys host` could not be repeated after a kill or a full disk

**How it showed.** In an outside check of the operator's tools, the second attempt failed with "File exists".

**Cause.** The command never overwrites a key, and did not reuse one either.

**Fix.** It keeps the keys of each node that has neither a configuration nor data, as the commands that add a validator or a candidate do.
Reuse alone was not enough, in any of them: a kill just after a key was written left it without its first-start marker and its rotation record. Those cannot be added later, since a key that exists may have voted. So they are now written before the key, under a lock on the folder.

**Test.** `testing/regressions/ops/wops_8_keys_host_repeats.py` blocks each file's name in turn.

**Cost.** A repeat of a finished command now succeeds, with the same keys.
