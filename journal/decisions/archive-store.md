# The archive's store

Five bugs came from trusting fjall's recovery: [four of power and syncs](../bugs/archive-lost-in-a-power-cut.md), and [one of damage](../bugs/archive-damage-hid-payments.md). The archive is the only copy of an old proof. So it must start by itself with every synced commit, and after harm to any one file repair itself or say what it lacks.

## The options

| option | verdict |
| --- | --- |
| Patch around fjall: sync its folders, number each commit in each keyspace | It still refuses a torn journal, and can only detect damage. Not built |
| redb, whose recovery is proven | One file and one copy, so damage is a loss. It took 19 µs a row against 11 in [the first comparison](archive.md#what-it-stores). Not built |
| Our log, with fjall as the index | Each torn journal, and so an ordinary power cut, would rebuild the whole index. Three copies are written. Not built |
| Rows only in the log, and an index of offsets | Half the disk, but damage to the log is a loss, and each lost stretch must be mapped back to lanes and numbers. Not built |
| **Our log of keys and values, and fjall's LSM trees without its journal** | Each copy has everything, so each repairs the other, and nothing ever needs to be shown as lacking. The repair of the log and the conversion are one mechanism |

`crates/support/wal` is a log of bounded size, so only its rules were taken.

## Details that were decided

- **The open segment has a second file.** Until a flush, the index has those commits only in memory. Flushing every few seconds would leave thousands of tiny tables a day. The second file is not synced, since it serves after damage and not after a cut.
- **An idle ledger's cursor is not logged.** It moves twice a second, which would be about 170 MB a day at 1 kB a header. It and the webhooks' progress go into one small file that is overwritten, and join the next commit. They count towards a segment's size: at first they did not, and a second reading saw an idle archive's memory grow by 100 KiB a minute.
- **The first segments double in size,** from 64 KiB to 32 MiB. With 32 MiB from the start, the test of power cuts waited 45 s for each flush, and a small archive would never have run that code.
- **No filters, and partitioned indexes.** After a restart, a table's filter of 1 MB fitted no shard of the cache, and was loaded again for each row (the check of limits' limits-2).
- **A repair happens at a start.** Replacing the index under running readers would need every caller to wait and retry. The cost is an outage that grows with the archive.
- **Two damaged copies stop the archive,** and nothing is deleted. Salvaging from both was not built.

A wrong guess: that the trees could keep large values apart, as before. The sweep of lost files found that the library then panics.

## What was measured

`store/cost.rs` wrote 20 million rows to a disk, once for each store, in the test build, on three cores of a machine that was busy with builds.

| | `42474383` | this store |
| --- | --- | --- |
| writing, for each row | 26 µs | 30 µs |
| on disk | 2,546 MiB | 3,135 MiB, of which the log is 626 |
| opening it again | not measured | 1.1 s |
| a search by reference: median, longest | 0.14 ms, 1.4 ms | 0.11 ms, 2.4 ms |
| by account | 3.2 ms, 5.8 ms | 2.2 ms, 13 ms |
| by time | 2.7 ms, 3.9 ms | 2.0 ms, 5.1 ms |

The new store's searches came after a restart, and the old one's did not. The slow reads of limits-2 need 20 cores or more, so this does not show that they are gone. Nor were a repair's time, or the memory over ten minutes, measured.
[In a network](../measurements/cost-of-the-safer-sends-and-archive.md) a message costs 8% more processor time and 57% more disk.

Under load, 50 runs of the first `power_cuts.py` made 600 cuts at chosen calls and failed 100 syncs, and lost nothing. The open segment was then still rewritten by a rename. Since it is rewritten in place, 21 runs of today's script passed, with 126 such cuts and 21 failed syncs. A sweep of about 300 flipped bits in each file lost nothing either.
