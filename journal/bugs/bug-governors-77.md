# governors-77: a recovery waited for a ledger that waited for the recovery

**How it showed.** In a network of two ledgers, one was restored from a backup, the validators lost their votes, and the other ledger restarted. That one waited for the first as its witness, and `recovery propose` refused for want of its answer.

**Who found it.** A tester of the fix of [promises-18](bug-promises-18.md), which caused it.

**Cause.** The commands want two ledgers to confirm the committee, and want every ledger's evidence. A ledger that waits for its witnesses showed neither.

**Fix.** Such a replica or agent now names its newest checkpoint in its diagnostics, unless it holds evidence. The commands take its era and committee if a quorum of the replicas agree, and every ledger for which they wait has a proved loss.
That is the answer which the ledger would give as soon as the recovery is ordered.

**Tests.** `governors/propose_awaits_waiting_ledger.py`, which now follows the whole runbook, and `a_waiting_ledger_shows_its_committee_by_a_quorum_and_only_if_it_awaits_a_lost_one`.

**Cost.** The diagnostics have one more optional field, which is neither signed nor stored. If the waiting ledger holds evidence, the commands still object, since they cannot read whom it names, and the governors need `--override`.
