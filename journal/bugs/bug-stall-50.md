# stall-50 and stall-60: a restarted leaver that no ledger served kept its key past the deadline

**How it showed.** One ledger had not handed over, and the other had `public = "closed"`. A leaver was down when its deadline passed. After its start it kept its key until it had run for a whole further deadline.

**Who found it.** A tester of the [fix for a leaver's clock](bug-known-19-net.md), which caused it.

**Cause.** That fix trusts a restarted leaver's clock only once a ledger's header confirms it. A ledger with a closed port stops serving a leaver at the deadline, so no such header came.

**Fix.** A restarted leaver that has had no newer header for a seventh of the deadline goes by its clock. That is a day by default.

**What failed on the way.** At first one header after the restart ended that rule for good, which the next tester showed (stall-60).

**Tests.** `governors/leaver_unheard.py` and `governors/leaver_heard_once.py`. Each failed without its fix.

**Cost.** A leaver whose clock has leapt a week, and that is then restarted and cut off for a day, erases its key early.

**What remains.** Such a leaver keeps its key if it is restarted more often than daily, and its operator must delete it. To mend that, its running time would have to be stored. There is no test of this.
