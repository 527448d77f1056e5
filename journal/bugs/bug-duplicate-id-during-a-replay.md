# A send during a replay failed with `unique_violation`

**How it showed.** In the first run of `restored_under_load.py`, three payers got "duplicate key value violates unique constraint sends_pkey". The guide gives that SQLSTATE to a key that was used for another send, so an application would not repeat the payment. No release had this bug.

**Cause.** `pay` stored its row before it looked at the gate. The row's id came from the backup's sequence, and the replay had just put back a send with that id.

**Fix.** `pay` and `pay_many` store nothing while the gate is shut.

**Tests.** `a_send_at_a_shut_gate_takes_no_id_or_key_that_a_replay_needs`. The script had ignored its payers' errors, and now fails on any that may not be repeated.
