# One id for two payments

**Found by** the checks of the connectors and of other people's reports, at `42474383`. The last row was known.

| how it showed | cause | fix |
| --- | --- | --- |
| A set that began just before the gate opened got 28 ids of sends that a crash had lost. | `pay_many` drew its ids, and then read the gate. | Both ways to send ask `admits_send` first, and a shut gate draws no id. |
| After one of the server's processes was killed, lost sends' ids were used again. | The server keeps its start time through that recovery, so the gate stayed open. | The gate also needs a row in an unlogged table, which every recovery empties. |
| After a move by logical replication, 19 of 20 new sends failed with 23505. | The copy had no sequence, and the gate skipped from that. | Ids [go on from the clock](../decisions/send-ids.md). |
| Two restores of one backup gave the same ids. | Both skipped 10¹⁰ from the journal's last id. | The same. |

**Cost.** After a server's first restart, ids have 16 digits. After the crash of one process, sends fail with 55000 until the agent's next step.

**Tests.** `crates/ledgers/send-cases.txt` has a case for each row, which runs against five ways to send and the SQLite example. `edges/search.rs` looks for more under concurrent load.
With the first row's bug put back, the search missed it in four runs of four, because its slow step gave up its lock whenever a sender was there. Now that the step waits, it caught the bug in three of three. It also caught a missing lock of the account, and a comparison by spelling, in one run each.
