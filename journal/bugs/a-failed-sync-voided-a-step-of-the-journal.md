# A step whose sync had failed never reached the journal's disk

**Found by** the check of the operator's tools at `42474383`, with the model of a disk.

**How it showed.** The agent exited, started again, and signed ten more steps. After a power cut its journal ended before all of them.

**Cause.** After a failed sync Linux takes the pages for clean. The next start read the step from the cache, and its sync wrote nothing. The logs of votes had been mended for this, and the journal had not.

**Fix.** An agent writes its newest segment again before it builds on it. That is at most about 16 MiB for each start.

**Test.** `testing/regressions/replays/failed_sync_of_the_journal.py`.
