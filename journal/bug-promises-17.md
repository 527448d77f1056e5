# promises-17: a restored ledger forgot the proof of its loss, and then signed

**How it showed.** A restored ledger refused to sign, on another ledger's certificate. While it waited for its governors, that ledger was paused. At the next full minute it started by itself, and 500 EUR were doubled.

**Who found it.** A tester of the fix of [promises-15](bug-promises-15.md).

**Cause.** Each round of questions began with no answers.

**Fix.** A starting ledger keeps the newest signed header and the newest certificate that it has been shown, for as long as its process runs. A replica drops the certificate when it catches up to a later committee.

**Test.** `testing/regressions/plain/forgotten_loss.py`, which failed before. A second reader found that an agent forgot the proofs with each session, and that a retired committee's forgery was kept. Both are mended, with no test of their own.

**Cost.** A forged certificate now bars a start until its replicas are restarted, even once its lane has frozen, unless a quorum of validators is current. `health` shows it as a loss meanwhile.

**What remains.** The proofs are not stored, so a restart while every witness is silent forgets them.
