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
