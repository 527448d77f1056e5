# tf-1: `restore` exited with 0 and left a ledger's only store damaged

**Found by** an outside check of the fix of [tops-5](bug-tops-5.md), and one of the operator's tools. The lost identity was found while planning [the sweep](damage-sweep.md).

**How it showed.** A store had a damaged block that its backup had, and blocks that the backup lacked. After `restore` the ledger stayed down.

| case | cause | fix |
| --- | --- | --- |
| The repair had not begun. | Only quarantined stores got a backup. | A stopped store is verified, and quarantined if it is damaged and newer than every copy. |
| The replica was running. | A locked store was passed over. | The command fails, and names the replica. |
| The mirror was damaged too. | The store's seal was taken to show that it was intact. | Both are verified. The store gets the mirror's files and the backup's. |
| An earlier release made the backup. | `lend.rs` read only today's format. | The backup is upgraded in memory, verified, and then lent. |
| The store had lost its identity file. | No checksum can be checked without its salt, so the older backup replaced the store. | The store gets that file from a copy of itself. |

The newest copy was also lent without a check. Now the newest intact one is, and a damaged one only if there is no other.

**Test.** `testing/regressions/store/tf_1_backup_is_not_lent.py` plays each case. The earlier release's needs that release's program, and is run by hand.

**Cost.** `restore` verifies each of the host's stores once more, including those of running replicas.
