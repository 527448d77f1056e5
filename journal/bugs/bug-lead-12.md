# lead-12: `backup` and `restore` failed on a mount point

**Found by** an outside review.

**How it showed.** `backup` was given the root of an empty volume, and `restore` a store that was one. Both failed, although a replica runs on such a store.

**Cause.** Both wrote a folder beside the target, on the parent's volume, and renamed it. A mount point can be neither renamed nor replaced.

**Fix.** `backup` writes the folder `backup` inside a mount point. `restore` verifies its copy in a subfolder, moves the old files into another, and then moves the new ones in. The identity file and the blocks leave first and arrive last, so an interruption leaves a store that is plainly damaged. A mirror may hold those subfolders.

**What failed.** A first version, which was never released, had three faults.

- It linked the old files into their subfolder, and then erased them. Erasing overwrites a file with zeros, so it destroyed the store that it meant to keep.
- It moved only the identity file last. A repeated `restore` lends a backup's identity, so a store that still lacked its archives could have passed for whole.
- A replica refused a mirror with an old store in it.

Its script also waited for `health` to report lost blocks, although the backup could have them all. It now backs up a stopped replica, and expects that to run again with every payment.

**Test.** `testing/regressions/lead/lead_12_mount_points.py`, which is skipped where mounts are not allowed. It imitates an interruption by removing the identity file and the blocks. A unit test in `mount_point.rs` needs no mount.

**Cost.** A backup to a mount point is one folder deeper.

**Later.** A bind mount from the parent's own file system was recognised only from Linux 5.8 on. Every kernel refuses a rename across two mounts before it looks at the names, so that is now the test, and `--bind` plays it.
