# sql-4, sql-11 and sql-1: the wrong sends were compared after a restore

**How it showed.** A send left twice if it was prepared in the backup, or if the clock of the database was ahead. A new send on a deferred lane was called delivered, and never left.

**Who found it.** An outside check of the connectors.

**Cause.** The comparison took the committed sends from before a time, and a deferred lane took any send.

**Fix.** The first step of a restore's era records the last id of a send, and fails while a prepared transaction has one. A lane that awaits its comparison takes only sends up to that id.

**Tests.** `sql_4_prepared_send_leaves_twice.py`, `sql_11_database_clock_pays_twice.py` and `sql_1_new_send_after_deferral.py`.

**Cost and limits.** A recovery waits for the coordinator. New sends on a deferred lane cause a step at each checkpoint. Other connectors still go by the time, and sends are still matched by their contents.

**What failed.** Recording the id in every step while the gate is closed left sql-1 open. The gate closes again at a deferred lane's reconciliation, which moved the id past the new sends. The restriction of takes also applied only to a lane that was closing.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
