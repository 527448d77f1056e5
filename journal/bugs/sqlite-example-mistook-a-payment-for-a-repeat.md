# The SQLite example answered with another payment's id

**How it showed.** A reading of the example found two cases. A second payment under a used key got the first one's id, and so was called delivered although it was never made. And after the restore of a backup that lacked no step, a new send got the id of a lost waiting one.

**Cause.** `send` looked only at the key. Ids were skipped only in `Replay`, which such a backup does not need.

**Fix.** `send` compares the contents. The first `Commit` of each run skips ids, as in PostgreSQL, and the guide asks that of every connector.

**Tests.** `test_a_key_with_other_contents_is_no_repeat` and `test_a_backup_that_lacks_no_step_gives_no_lost_sends_id_again`.
