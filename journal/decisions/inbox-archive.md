# An archive for each inbound lane

**The problem.** A restored ledger learns its lost payments from their destination's blocks. Those hold all lanes together, so one peer at the default budget flushed 4 GiB in 17 minutes, and with it the record of a quiet lane's payments ([agent-3](../bugs/bug-agent-3.md)).

**Options.** The sizes are calculated, for 128 ledgers, 100 validators and 500 deliveries a second into each ledger. None was measured.

| option | result |
| --- | --- |
| Write each lane's record when its block commits | A record with its own header and certificate has about 6.5 KB, so each replica writes 3 MB a second more, on the path of every payment. |
| Store deliveries by lane and not in blocks | No second copy, but replay, state sync and every receipt change, and an agent's step gets a row for each source. |
| Keep whole blocks that have a quiet lane's delivery | A flooder fills each of those blocks. |
| Copy a lane's part when its block is pruned (chosen) | Nothing happens until `keep_bytes` is full, and then only in the background. |

With even traffic the copies would be larger than the blocks, which share their votes, and would reach back less far. So a lane is copied only while the remaining blocks hold less than its share. Two headers decide that, by counting 512 bytes for each message.
A flood of a few large messages passes that test, and is copied and then expired. An estimate from the lane's own records would avoid that work, but one user's large notice could then make a gap in a quiet lane.

The archive comes on top of `keep_bytes`. Inside it, each copy would have caused more pruning, and a new disk's backfill would have fetched what the next round pruned.

**Completeness.** The events must cover every number from the backup to the oldest remaining block. Lane logs would prove that under rules 2 alone, and would need every acknowledgement kept too. The cursors in the headers serve both rules.
Where a recovery has moved a cursor without events, or a block is of an era that may have been abandoned, f + 1 replicas must show the same records.

**The agent** stores the copies in the step of a snapshot, together with its count of them, so a replay never stores one twice. A release therefore comes one snapshot later. That step can have 64 MiB more under a flood.

**A new or repaired store** fetches each quiet lane's records up to its own oldest block, before it is ready. At first it did not, so the archives were gone once every replica had been replaced.

| question | choice | why not the alternative |
| --- | --- | --- |
| Whom to ask? | Every peer, and the quarantined store. All but f must answer. | One peer can omit a record that moves no cursor, or spoil a certificate. The price is three copies on the wire, of at most a quarter of `keep_bytes` each. |
| What to take? | What f + 1 show alike. In era 0 also a lone record whose events cover its numbers and have their messages. | A reader trusts f + 1 equal lists. Copying a liar's list would make it so. |
| A peer still has blocks that the new store has no room for. | The peer makes those records on request. | Fetching its blocks could fill the disk, and waiting for it to prune would leave a gap if it were replaced first. |
| How to put old records before new ones? | Pruning waits for the fetch, so the log still only grows at its end. | Inserting segments needs a durable list of holes. |

Since pruning waits, a liar must not prolong the fetch without end. Each peer is awaited alone for as many pages as fill the archive, and 64 more. That is 20 minutes at the largest default.

**What remains.** After the ledger's own restore, a record that only one replica has is not copied. The reader then sees a gap, and says that its list is incomplete.

**Tests.** `governors/flooded_history.py` and `database/flooded_history.py`, which also count the five commands (the first replaces every disk too), and the store's `inbox_archive.rs`.
