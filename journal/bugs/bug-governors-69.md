# An adoption that skipped a restore's era passed over final payments (governors-69)

**How it showed.** A tester of the operator's tools restored a ledger, paid 500 EUR from it, and gave it a second recovery before the destination had adopted the first. The destination had pruned its blocks.
Its adoption resumed after the payment, which was never applied, and the source learnt that it was delivered.

**Cause.** Where the destination no longer holds its leaves, the lane resumed at its end in the recovery's header. That is right for the era that a restore begins, but a later era's lane has grown since, under numbers that were used before.

**Fix.** When an adoption skips an era, `adopt` searches the part of the source's lane that it could not compare for the announcement of a restore that the destination has not adopted, and resumes there. The source still has it, because
nobody has confirmed it. The light client now allows such an adoption to leave pruned leaves unlisted. If the destination was itself restored, the announcement may be pruned, so it also disclaims the outcomes before that point.

Recording each era's beginning at the destination was tried on paper, and rejected: an era that a second restore abandons would move the cursor back too far, and pay twice.

**Tests.** `governors/skipped_restore.py`, which failed without the fix, and the light client's vector "a skipped era".

**Cost.** Rule 4 of an adoption has changed. Such an adoption may read all that the source keeps of the lane.

**What remains.** If both ledgers were restored, the source had a further recovery, and it has pruned its announcement, those payments are passed over like other messages of which no copy exists, but are not listed. That was not reproduced.

**The rest, later.** The source's state has the first header of each era of its present history, so an era that a second restore abandoned is not among them. `adopt` now resumes at the start of the first unadopted one, with a consistency proof, and searches no messages. `governors/skipped_restore_pruned.py` tests that.
