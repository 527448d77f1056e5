# `upgrade` waited for a database that had exited

**Symptom.** After `upgrade --check`, `upgrade` hung on a host whose databases `up` runs. The soak `upgrade::of_a_network_that_was_stopped_under_load` found it. No saved network could, since each holds its database as a dump.

**Cause.** The check tries the migrations and rolls them back, and schema 22 creates an unlogged table. The server was then stopped as if by a crash, before the rollback's record was flushed. PostgreSQL's next recovery made that table's initial file again, met the empty file that the rollback had left, and exited with "File exists". A second recovery succeeds, but `upgrade` never started one. No data was harmed.

**Fix.** A trial ends with a checkpoint. Since `upgrade` may be killed before that, it also starts a database once more if that exits.

**Test.** `upgrade_starts_a_database_whose_crash_has_lost_the_rollback_of_a_trial`.
