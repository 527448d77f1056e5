# promises-17: a restored ledger forgot the proof of its loss, and then signed

**How it showed.** A restored ledger refused to sign, on another ledger's certificate. While it waited for its governors, that ledger was paused. At the next full minute it started by itself, and 500 EUR were doubled.

**Who found it.** A tester of the fix of [promises-15](bug-promises-15.md).

**Cause.** Each round of questions began with no answers.

**Fix.** A starting ledger keeps the newest signed header and the newest certificate that it has been shown, in a file that is synced before `health` reports the loss, and removed once the ledger has started (`server/src/shown_proofs.rs`).
A replica drops the certificate when it catches up to a later committee.

**Test.** `testing/regressions/plain/forgotten_loss.py`, which failed before. A second reader found that an agent forgot the proofs with each session, and that a retired committee's forgery was kept. Both are mended, with no test of their own.
At first the proofs were kept only in memory, so a restart while every witness was silent forgot them. The script shows that with `--restart`.

**Cost.** A forged certificate now bars a start until that file is removed, even once its lane has frozen, unless a quorum of validators is current. `health` shows it as a loss meanwhile.
Each start syncs one small file once or a few times.
