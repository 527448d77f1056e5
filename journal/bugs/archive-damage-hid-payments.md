# Damage to an archive gave a complete statement that lacked payments

**Found by** the check from outside at `42474383` (its outside-1). One zeroed block in the older of two journal files left an account's statement without 6,730 of its 16,162 payments. It was called complete, and the log named no damage.

**Cause.** fjall cuts a journal off at the first entry that it cannot parse, and goes on with the next file. Each keyspace is flushed by itself, so the rows and the cursor survived while the indexes lost a stretch.

**Fix.** [The store keeps everything twice](../decisions/archive-store.md), and each copy repairs the other. A read that fails its checksum stops the archive, and the next start repairs it. A scrub finds damage that nobody reads. The conversion derives the indexes and the times from the rows, so it also mends an archive that has had this bug.

**Siblings in the tree's library,** which the sweep of every file found or a reading did:

- It does not check its list of tables against the checksum that it stores. One bit there can hide a table. The index now checks it.
- It takes a tree without the file `current` for a new one. That is now damage.
- It panics if the folder of separated values is lost, which would end every start. Values are no longer separated.

**Cost.** A repair happens at a start, and the archive answers nothing meanwhile.

**Tests.** `testing/regressions/archive/damage.py` harms each file of a real archive. The engine's unit tests lose each file and folder, and cut short, zero and flip bits in each file.
