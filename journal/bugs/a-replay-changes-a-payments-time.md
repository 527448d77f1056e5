# A replayed payment has the time of the replay

**Open.** The check from outside found it, when it compared a replayed database with the lost server.

**Symptom.** After `postgres replay`, `sends.ended_at`, `outcomes.at`, `received.at` and the example ledger's `entries.at` show the time of the replay. So a statement by date puts the payments since the backup on the wrong day. `sent_at`, the amounts, the outcomes and the steps are right.

**Cause.** Those columns default to `statement_timestamp()`, and `Replay` gives the connector no time but a send's own.

**Fix to try.** Give `CommitRequest` the time of the step's block, which the journal has. Let those defaults read it through one function, which an owner's `apply` can call too. A replayed debit takes its send's `sent_at`. Pruning goes by these times, so it would also stop keeping replayed rows for longer.

**Test.** `outside/replayed_times.py` is expected to fail.
