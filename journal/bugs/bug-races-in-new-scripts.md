# Races in the newer scripts, found by reading

**Found by** a reading of the scripts that have declared tests since `5a7d5a61`. None of these had failed by itself. Each fix is in a set-up, and no verdict or limit changed.

| script | race | forced by | fix |
| --- | --- | --- | --- |
| `vops_4`, an expected failure | It archived a running replica. If that voted between the copies of its log and its mark, the copy was noticed, and the script passed. | 0.25 s between the two | The replica is paused meanwhile. The validators are stopped, in place of a sleep. |
| `vdb_1` | The backup's stream advances the standby's slot. A checkpoint then drops the WAL that the standby needs for the last delivery. | A checkpoint | `wal_keep_size` |
| `api_18` | A payment expired 4 s after its relayer was told to start. | A start 5 s late | Another payment is delivered first. |
| `ufix_2`, an expected failure | A sleep of 1 s stood for the signature of a committed step. | Not forced | It waits for the certificate. |
| `abandoned_unseen.py`, `repeat_abandons_blocks.py` | The later order could follow the current replica's word, while the others still reported its blocks as lost. | Not forced | They wait until nobody reports a lost block, as `restarts.rs` does. |
