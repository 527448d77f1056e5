# Timeouts, retentions and shares

Two kinds of bug show only at size: work that grows with the data under a fixed time, and a fixed total divided by the number of ledgers.
This is a reading for both. **Only the first table was run.** Nothing here was tried at ten times the data or at 128 ledgers, and the other figures are arithmetic.

The list came from a search of `crates` and `bin` for constants of time, the four `Timers` tables, and divisions by a count. The contracts, the SQL and the Python SDK were not searched.

## Run

| limit | result |
| --- | --- |
| Two kept snapshots, and the retention of the blocks after them | A bug, [fixed](../bugs/a-state-sync-outlasts-its-snapshot.md). |
| `transfer_timeout`: three timeouts ended a state sync and dropped its chunks | Fixed with it. |
| The courier's `MAX_CLOCK_WAIT_S` | A bug, [fixed](../bugs/a-slow-chain-takes-nothing-from-a-busy-source.md). |

## Suspects of the first kind, only read

| limit | what grows | by reading |
| --- | --- | --- |
| 2 s for a peer's manifests, which never grows | 32 bytes for each 256 KiB, for two snapshots, from each peer at once | At 2 GiB and three peers that is 1.6 MB, so a link below about 6 Mbit/s never begins a state sync. The likeliest next bug. |
| The term of a lease | A lane's backlog is not counted, and a failed attempt fetches it again | A backlog that takes over 10 minutes to fetch can outlast it. |
| `FAR_BEHIND_BLOCKS` | The blocks made during a long download | If their download is interrupted, the replica may begin another state sync. |
| The sealer's `READ_TIMEOUT`, 60 s | The receipts of 32 blocks, one by one on a node without `eth_getBlockReceipts` | A read that times out keeps nothing and does not shrink. A busy chain behind a slow node could stop a sealer's catch-up. |
| A chain's `REQUEST_TIMEOUT`, 20 s | One block's receipts | It falls back to single receipts, and so to the row above. |
| The commands' `HISTORY_TIMEOUT`, 5 s | A ledger's changes of committee | A long history on a slow link reads as a silent ledger. |
| `ARCHIVE_TIMEOUT`, 10 s | The number of readers, and a page's cost | Already met after a restart of a large archive. The answer is "cannot tell". |
| `HEALTH_SEARCH_TIMEOUT`, 3 s for all lanes | The square of the number of ledgers | A lane with a backlog whose age was not found is called late. |
| The gateway's `CHECK_TIMEOUT`, 20 s | Evidence | The rest is shown by its ids. |
| anvil's `SAVE_TIMEOUT`, 300 s, and a local PostgreSQL's `START_TIMEOUT`, 120 s | The chain, and the log to recover | Local networks only. A chain that is not saved in time is lost. |
| `nodes` waits 30 s, `vouch` 60 s, and `backup` 10 s for newer blocks | A start, or a catch-up | They bound the command's wait, not the node's work. |

The agent's `CALL_TIMEOUT`, the connector's `DEADLINE` and the block downloads cover bounded pages. `BACKLOG_DEADLINE` is renewed while bytes arrive, for up to 600 s.

## Divided totals, only read

| total | at 128 ledgers | by reading |
| --- | --- | --- |
| An agent's step: 8,192 messages and 4 MiB | 64 messages and 32 KiB a lane | The known bug. Idle lanes' shares now go to busy ones. |
| The gateway's recent blocks, 256 MiB | 2 MiB a ledger | Idle shares are not reused. One busy ledger keeps a fraction of a second, and should fall back on lookups. A suspect. |
| A session's `SPARE_HEADS`, 6,144 | 48 a lane | More lookups for late acceptances. |
| The gateway's header cache | Its floor of 128 | Slower searches. |
| An aggregator's vote buffer, 1,024 | Its floor of 8 | Sized for the slower checkpoints of a large network. |
| A validator's signing history, 512 rows | Its floor of 4 | Likewise. |
| A monitor's checkpoints, 6,144 rows | 48 | Likewise. |
| A lane diff's listed bytes | A share for each source | A shorter listing. |
| A courier's gas | Among the waiting lanes only, with a floor | No idle share. |
| `keep_bytes` | Small lanes leave their rest to the others | No idle share. |
| A relayer's round of confirmations, 30 s | 234 ms a turn | It shortens the spacing, and limits no work. |

## Seen only by name, value or comment

The other constants, several hundred, are intervals, backoffs, cache lifetimes, burst allowances, and timeouts of small requests. Their callers were not read.
They are in the `Timers` of the replica, validator, aggregator and relayer, and in `server/src/timing.rs`, `net`, `connector`, `postgres`, the gateway, the archive and the commands.
The fixed 2 s of `VALIDATOR_TIMEOUT` and `SEAL_TIMEOUT` depend on the round trip, not on the data.
