# A sweep of damage to a store, its mirror and a backup

`testing/regressions/store/damage_sweep.py` deletes, truncates, zeroes a sector of, and flips a bit in each kind of file, on the real programs. A seed chooses the order, the file and the byte.
After each case the ledger must answer every request that it answered before: messages, receipts and proofs of payments throughout its history, and one message of each page of its lane.
Unless the store was rebuilt, every byte of its blocks, history, lanes and archives must be there too.

## What earlier tests covered

| test | files | faults |
| --- | --- | --- |
| The store's `corruption.rs`, in memory | all of one pruned store | flipped, deleted, halved, emptied. It asks for no wrong answer, but allows a loss. |
| `damage_to_a_store_and_its_mirror.py` | identity, blocks and history, in either copy | flipped, deleted, halved: 18 cases |
| `store_2_*.py`, `tops_12_*.py` | single cases of pages, blocks, offsets and snapshots | |

## Results, with seed 1

| damaged | cases | result |
| --- | --- | --- |
| A store with a mirror | 12 kinds by 4 faults: 48 | Nothing was lost. 237 requests were answered after each. |
| Its mirror | 48 | The same. |
| One of two backups | 11 kinds by 4 faults: 44 | The same. In 3, all with a damaged manifest, `restore` refused until that backup was left out. |
| A store without a mirror, with an older backup | 14 of 40 were run | 11 passed. 3 lost data: [sweep-2](bug-sweep-2.md). |

The last row is incomplete. Its first run ended after 10 cases on a fault of the script, and its second at the first loss. Of the archives it checks only that some file is left, so it missed [sweep-1](bug-sweep-1.md).
The backups' row was run with the manifest that lists files, and the other rows without it. None of these runs had the fix of sweep-1.

A full row takes four minutes, so CI runs the first 5, 5 and 3 cases of the first three. The sweep kills no start, repair or restore.
