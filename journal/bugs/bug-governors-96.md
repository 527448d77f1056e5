# governors-96: after every founder was restored from before a change of committee, no ledger could join

**How it showed.** A tester of the operator's tools restored both ledgers from backups that were older than a change. A ledger that was admitted later never started. Where the lost change had admitted a ledger,
every command lost that ledger, `health` printed its number for its name, and `recovery reconcile` left its lane out and reported `in_effect`. That `health` printed a number was inferred, and not reproduced.

**Cause.** A recovery begins in the sitting epoch, so a restored ledger never carries out the changes that it lost. Discovery read changes only from the ledgers.

**Fix.** If a ledger's newest recovery is in an epoch that its changes do not reach, discovery asks the validators for the missing ones, and verifies them as before. It stops waiting for them as soon as another ledger supplies the change.
The gateway's observer takes over what discovery has verified. `reconcile` reports a waiting lane whose source it has not found as unanswered.

**Tests.** `join_after_all_were_restored.py`, with and without `--joined-before`.

**Cost.** None while the ledgers' changes reach their epochs. In a folder that lacks the trust anchor of a recovery, each command now asks the replaced committee, and waits up to 3 s if one of its members hangs. No format changed.

**What remains,** by reading. A change that no known ledger has can be had only from a member of the committee that decided it. If all of those have left, the change is still not found.
A lost change below a later trust anchor is still read only from the ledgers.
