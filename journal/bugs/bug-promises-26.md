# promises-26: a damaged log of votes passed for intact after one more restart

**How it showed.** The validators lost the newest sectors of their logs, said so, and were restarted. They then confirmed a restored ledger whose witness was down, and 500 EUR were doubled.

**Who found it.** The tester of the core.

**Cause.** Only the run that found the damage doubted its votes. A later run took any vote for one that was cast after the gap, although the votes from before the damage are kept.

**Fix.** When damage is found, each source's newest surviving vote is written to `journal.survivors`. The validator counts as lost for that source until it has a later vote, or has read the source's newest header in this run.

**Tests.** `plain/damage_forgotten_on_restart.py`, and the first unit test of `memory.rs`, which now restarts after the damage.

**Cost.** One more file after damage. A validator counts as lost for a source that has made no checkpoint since.
