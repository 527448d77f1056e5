# A replay changed a payment's date

**How it showed.** After a database's replay, `outcomes.at`, `sends.ended_at`, `received.at` and the example ledger's `entries.at` had the time of the replay. The test of a replay compared the restored database with its twin in everything but those.

**Cause.** Those columns took the server's clock, and a step carried no time.

**Fix.** `CommitRequest.time_ms` has the block's signed time, which the journal already kept. A credit that is posted late keeps the time of the step that decided it, since a restored database normally lacks some accounts. Pruning counts its age from the step that posted it, so that a listener can read it first. Backoffs, holds and rate limits stay on their own clocks. The agent's records get the later of the server's time and the step's, so that a wrong clock prunes no proof early.

A debit has its send's time. `sent_at` is now the start of the statement, so a new debit knows it without a lookup. A new field in the types `effect` and `payment` would have been simpler, but breaks an owner's `insert ... select *`.

**Tests.** `a_replay_changes_no_time_even_of_an_entry_that_is_posted_later`, `replays/restored_under_load.py` and the SQLite example's `test.sh`.

**Limits.** A snapshot of a server's memory can take a lost send again, under the same id, before its replay. The send gets its first time back, but the owner's debit keeps the second. A statement that waits before it sends dates its send from its start, as it always did its entry.
