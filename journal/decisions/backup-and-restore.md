# Backups of running stores, and restores from the newest copy

**Problem.** Most known losses began with an operator who put an old copy over a ledger's stores. No command made a backup, a plain copy of a running store could be torn, and nothing looked for newer blocks before it was used.

**A consistent copy.** These options were weighed on paper. None was timed.

- *Stop or pause the replica.* That uses up the ledger's one fault for as long as the copy takes, and halts a ledger of one replica.
- *Download by state sync.* It works from any host, but needs a certified snapshot, and a running ledger.
- *Hard links.* They need the same file system, and the newest segments go on growing.
- *Open every file and note its length.* Chosen. Files only grow, and an open file outlives its pruning. If the list of names is the same before and after, and history is measured before blocks,
  the result is a state that a crash could have left, which the store already recovers from. It needs no code in the replica.

**Which case it is.** f + 1 stores prove that nothing is lost only if they are the replicas' own, as they were at the loss. Heights cannot show that: four copies of one backup agree too.
Nor can "a replica has started on it", since a supervisor starts one on an empty folder within a second. So a replica seals its store, with the seal file's own inode and birth time, only while it has rejoined and votes.
A store counts only in its replica's place, because a folder that was renamed away a month ago keeps a valid seal.

**What is not copied.** An old log of votes is worse than none, so no backup has one. `restore` leaves a surviving log alone, even if that halts the ledger: the log is then the only sign of a lost block.

**What failed.** An attack on the running programs moved a replica's earlier folder back, and `restore` said that nothing was lost. So a file beside the key now names the folder in use.
It also cut a backup's history short, which looks like an older store and was restored without a word. So a backup now has a manifest with its newest block.

**A mirror** is a `Disk` that writes to two folders, so no format changed. Comparing only names and sizes at a start would be quick, but a damaged copy could then overwrite an intact one. So each start reads both in full.
The syncs run one after the other. Neither cost was measured, and a ledger of four needs no mirror.

**What has no fix.** A rollback of whole disks keeps inodes and birth times, so its stores pass for current. `restore` notices only if it is given a copy with a later final block.

**Cost.** Each replica replaces one small file every 5 s, off the path of blocks. That was not measured.
