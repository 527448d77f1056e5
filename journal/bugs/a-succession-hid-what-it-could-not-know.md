# A succession's exact totals hid wrong balances

[A second reading](../reviews/review-replays-and-successions.md) found most of these, and has their sequences. Every file added up, so no sum could show them.

| symptom | fix | test |
| --- | --- | --- |
| A database's refused return was credited again. | It is only listed, under `refused_returns`. | `succession/under_load.py` |
| A returned send with a binary reference was not marked as perhaps made. | References are compared in one form. | `succession/under_load.py` |
| An unposted entry of an unknown account failed the command. | It becomes that account's balance. | `succession/under_load.py` |
| Pruned payments that cancel out left no trace. | Each lane has `may_lack_sent` and `may_lack_received`. | `state/succession.rs` |
| `made` listed payments that were refused or displaced. | They are `in_doubt`. | `state/succession.rs` |
| A database's balances stayed under a name that a recovery had given to another asset. | The agent's names are translated. | `ledger/books.rs` |
| Every user could read the files, and the opening balances lay beside the clients' network file. | They are private, and only in the host's folder and its backups. | `succession/private_network.py` |
| A peer could work out another's position from its extract's totals. | An extract has none. | `state/succession.rs` |
