# `restore` says "has lost nothing" of a mirror that was given up (open)

**Found by** the check of the operator's tools at `42474383`. Its id is ops-11.

**How it showed.** A mirror's line was removed, and the configuration later came back from an earlier copy. `restore` called height 7 current, where the ledger had signed 9. The validators then kept it from signing.

**Cause.** Only `*.store-folder` says that a folder is superseded, and the runbook's copy leaves that file out.

**Fix to try.** Let `restore` ask the validators before it says so.

**Test.** None is in the project.
