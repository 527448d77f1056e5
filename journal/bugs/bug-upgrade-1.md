# upgrade-1: a network of `5a7d5a61` did not start after its upgrade

**How it showed.** An outside check of the operator's tools upgraded such a network. `upgrade` passed, and no validator started. With that mended, it found that no replica started if a lane had been full (tops-6, tops-8), and that a replica which had missed a snapshot differed from its peers for good (tops-7). A review of the stored formats found the rest.

**Cause.** Formats and rules had changed under the version numbers of `5a7d5a61`, as if it had never been released.

| what had changed | effect | fix |
| --- | --- | --- |
| A validator's log no longer read the stamp after a plain record. | No validator started. | It is read. The log has version 7. |
| Snapshots gained two fields under the old mark. | No replica or agent with a snapshot started. | The layout has a new mark. |
| The migration to schema 20 was edited. | A database passed for current, and lacked tables. | Schema 21. |
| Windows, the limits on fuel, and the successors of assets changed execution. "No seed" was the only sign of an earlier block, and `5a7d5a61` has seeds. | A block or step that met one of those limits replayed to another header. | New blocks and steps say that they have windows. The others get the earlier rules, and no vote. |
| Stores and snapshots kept their versions. | `upgrade --check` replayed nothing, replicas could begin from different states, and the earlier release would still open the data. | Store 9, snapshot 10, agent's records 4. |

The new version of the store needs two more things. `upgrade` checks and marks a mirror too. `restore` takes an earlier release's backup, marks its copy, and verifies that by the same replay.

**What was rejected.** Raising the versions alone is safe, since `upgrade` then refuses a block that replays differently, and the operator waits for a quiet snapshot. But a backup that was made with a full lane could never be restored.

**Tests.** `a_network_of_5a7d5a61_with_a_join_and_a_restore_survives_a_killed_upgrade` and `a_network_of_5a7d5a61_with_a_mirror_and_a_full_lane_is_upgraded_and_its_backup_restores` play data that the real release left.
Also `an_earlier_releases_record_is_read_with_or_without_its_stamp` and `a_block_under_the_rules_without_windows_gets_no_vote`.
`upgrade_under_load.py` needs the earlier program, and so is run by hand. Only it has a full window between two databases.

**Cost.** The network stops once for the upgrade. A block takes one more bit of its flags, and a step one more byte.
