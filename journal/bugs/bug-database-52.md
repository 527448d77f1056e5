# database-52: `prune` deleted released blocks under a hold, and a restore then created money

**How it showed.** Frankfurt made a backup and paid london 500 EUR. London's agent released that block. `limits hold` then succeeded, london's owner pruned, and after frankfurt's restore nobody was debited.

**Who found it.** A tester of the clients.

**Cause.** A release is never taken back, and the database knew nothing of holds. The fix of [database-43](bug-database-43.md) refuses a hold only for released messages.

**Fix.** While there is a hold, the agent keeps an empty record in a new log, 4, at the first held block. `prune` keeps logs 2 and 3 from there on. The record is stored one step after the hold arrives, and the agent shows the hold only then.

**Test.** `database/hold_released_blocks.py`, which also checks that the block is pruned once the hold has ended.

**Cost.** One more log among the agent's records, which no replay reads. `limits hold` takes up to a second longer.

**What was rejected.** The command cannot refuse exactly, since no order says when its backup was made. To refuse whenever a block is released would refuse every first hold on a quiet lane.

**Still open.** A connector behind a socket may delete what was released, as `connector.proto` promises it. Its guide now says how to honour the hold.
