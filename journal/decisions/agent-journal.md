# The agent's journal, and the replay

**Problem.** A store that was restored from a backup lacked steps that its agent had signed. Their inputs were gone, so the ledger abandoned those steps and guessed from its peers' records. Three rounds of fixes left sends debited twice, keys forgotten and balances spent again. The agent already synced one small file at each step, so it can sync the step itself instead.

## What an entry holds

| option | verdict |
| --- | --- |
| The whole request and reply | A replay would need no execution. But a request has each delivery as a record and again as effects, and each send comes back as a page of messages. By reading, that is two to three times the bytes. A standby could not rebuild it from the store. |
| The input, the result and the signed header | A header has three tree heads for each ledger. With 128 ledgers, one idle step a second would take about 1 GB a day. |
| The input, the result and the header's digest | **Chosen.** The replay executes each step with the code that loads a store, and compares the digest before it commits anything. So a wrong entry never reaches the store. |

The names of the lanes were then most of an idle step, so an entry leaves them out if they have not changed. An idle step takes under 200 bytes with 127 lanes, which is under 20 MB a day. Its seed and digest are random, so they cannot be compressed.

A send's key is in the result, and not in the header's digest. Otherwise a connector that began to report keys would change the header of a step that was already signed.

The validators' write-ahead log was not reused: it has two segments of a fixed size, and overwrites them. A checksum was preferred to the records' HMAC, so that a journal outlives a change of keys. Whoever can write the journal can read the key beside it.

## Telling the newest journal from a copy

The plan was to delete `last_signed`. But a journal is gigabytes of files that are never rewritten, so it cannot be sealed anew every five seconds, and a refusal needs a signed header as its proof. So that file stays, with its seal and its high-water mark, and loses its sync. The journal must reach both. Two of its four slots are left alone between renewals, so a power cut cannot tear it. The file of an earlier release was synced at each step, so it stands without a journal, and the upgrade converts nothing.

## Who replays

Only the owner's command does, for a server that it names. An agent that replayed by itself would also bring forward an old primary that came back. The command takes the journal's lock, which the agent needs before it takes the lease. So an agent that has refused the store can keep running, and an active one refuses the command.

| case | what happens |
| --- | --- |
| A step was committed, and the agent died before its entry | The next session copies it from the store before it signs. If the store is lost first, nobody has seen that step's header, and PostgreSQL's views have not shown it. A connector on a socket has no such watermark. |
| The replay is killed | The store's last step is the only progress. The next run lists the earlier runs' sends again, from `replayed_from`. |
| Snapshots and pruning | A replay makes the same snapshots, and releases nothing. A backup has every record that was not yet released at its step. |
| A snapshot of the server's memory took sends | One with a recorded id or key stops the replay, which names it. It has never left, so the owner can have it cancelled. |
| A standby agent | It copies steps from the store. A snapshot used to delete every earlier step, and the last one's result with them, so each snapshot would have left a gap. The store now keeps the steps of two snapshots. |

A standby's journal always lacks the newest step, whose result the store gives only to the holder of the lease. So it fills gaps, but a ledger that loses its store and its active agent's disk together is refused.

## Cost

Two PostgreSQL ledgers paid each other 5,000 transfers in sets of 500, with a checkpoint interval of 50 ms. This is one run of a test build, on ext4, while compilers loaded the same disk. The times are means of `agent_commit_microseconds_total` and `agent_journal_microseconds_total`.

| steps | the store's commit | the journal's write and sync | bytes a step | bytes a payment |
| --- | --- | --- | --- | --- |
| idle | 5.3 ms | 3.3 ms | 152 | |
| sending, with references of 16 bytes | 10.2 ms | 2.8 ms | 23,152 | 129 |
| sending, 1,000 bytes | 17.3 ms | 5.6 ms | 278,890 | 1,115 |
| receiving, 16 bytes | 10.3 ms | 3.8 ms | 33,717 | 80 |
| receiving, 1,000 bytes | 21.6 ms | 4.5 ms | 484,236 | 1,065 |

So a payment costs its reference and 65 to 115 bytes, at each end. A ledger that sends and receives 1,000 payments of 1 kB a second writes about 190 GB a day.

The journal's sync replaces that of `last_signed`, so the number of syncs is as before. But an append also changes the file's size, which an overwrite does not. That difference is **not known**: in three alternating runs of 200 syncs, the medians were 0.3, 4.0 and 3.0 ms for the append, and 1.6, 4.0 and 0.3 ms for the overwrite, so the other load on the disk decided them. If a quiet disk shows a difference, segments can be filled with zeros ahead, at twice the bytes written. [One replay](../reviews/one-history-audit.md#how-long-a-replay-takes) put back 20,001 sends in 2.7 s.
