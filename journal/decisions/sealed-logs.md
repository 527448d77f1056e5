# Recognising copied logs of votes

**Problem.** An old copy of a log passed for intact, so a restored ledger could fork beside a liar or a silent witness ([ledger-1](../bugs/bug-ledger-1.md), [promises-15](../bugs/bug-promises-15.md)).
An agent without `last_signed` passed for a new one ([known-10](../bugs/bug-known-10.md)). Those entries argue that no disk can show its own age. That holds for snapshots of whole disks, but not for copies of files.

**Options**, weighed on paper. The chosen one is tested with `cp`, `tar`, `mv`, `chown` and `chmod` in `durable-file/tests/seal.rs`.

| the log records | misses | false alarm |
| --- | --- | --- |
| an inode | `rm` and `cp`, since ext4 reuses the inode | |
| an inode and its change time | | `chown`, `chmod` |
| an inode and its birth time | `cp` over the existing files | |
| the same, of a file that is replaced at each start and every 5 s (chosen) | such a `cp` of a copy from the last 5 s | |

Two seal files take turns, so that a crash leaves the recorded one. Both keep their names, since a name that comes and goes would make `tar` or `chown -R` fail on a running node.
A copy keeps its votes, which still bind its node. It only stops counting as complete, for which both kinds of node already had rules.

The validator's log has version 6, which `tidewater upgrade` writes. Sealing a log of version 5 at the start would have kept the earlier release from running again while its replicas could still go back.

**The agent** has no peers from which to relearn its votes, so it waits for its operator. It runs the restore check first, so a provable loss is reported as one, and its recovery needs no word.
While it waits it holds neither the port nor the lease, or it would keep out an agent that has the file. A standby copies the active agent's headers, and writes only a header that its file lacks, so a shared file has one writer.
A new store's first step is committed before it is signed, so the agent gives itself the word beforehand.

**What has no fix.** A rollback of a whole disk keeps inodes and birth times, and counts against the fault bounds. A copy of a log that no release has sealed yet passes once. An old copy of `last_signed` is not recognised.

**Cost.** Every 5 s each replica and validator replaces two empty files and adds one record. Only that record can delay a vote. It was not measured. A ledger whose replicas were all copied starts only once all of them answer.
