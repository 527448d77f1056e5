# Files and folders that a power cut took away (power-5, power-3)

**How it showed.** A check from outside cut the power of real processes on a model of the disk. Files that commands had reported as written
(`.member`, `.ledger`, orders and proofs) were empty afterwards, and one failed write in `limits approve` emptied an order with its signatures.
On a file system that keeps only POSIX's promises, a cut also took new keys, a host's whole `data` folder, or a joined ledger's stores.

**Cause.** The commands wrote in place and synced nothing. Folders and key files were made without a sync of the folder that names them,
and the store took a folder that existed for a durable one.

**Fix.** The crate `tidewater-durable-file` makes every file and folder that matters. It writes a draft, syncs it, renames it, and syncs every ancestor on
the same file system, whether or not that existed before. The draft is locked, so two writers of one file cannot mix their contents. A secret is private from
its first byte. A device or a pipe is only written to. A validator also syncs the name of `KEY.rotation` before it relies on what it reads there,
and the Python client syncs the folders of a key that it saves.

**Tests.** `commands_files.py` and `unsynced_names.py` in `testing/regressions/power`, and the crate's own tests.

**Cost.** One more sync for each ancestor of such a file, not measured. No vote and no commit waits for one, except the votes on a change of committee.
A command now needs the right to create files in the folder of a file that it replaces. An ancestor that the process may not read is skipped.
