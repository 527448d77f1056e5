# promises-15: validators with empty disks confirmed a restored ledger, which then forked

**How it showed.** A ledger paid 500 EUR, and was restored from a backup while two of four validators got empty disks and a third was down. It started at once. The payer had the money back while the payee kept it,
and the evidence of the fork named the two honest validators. The check of the promises from outside found it.

**Cause.** A validator with a new log answered that it had signed nothing, and the restore check counted that as a confirmation. A validator with an old copy of its log did likewise.

**Fix.** A validator now says how far its answer reaches (`validator/src/process/memory.rs`). It is *current* if it has read the source's newest header since its start, *lost* if its log was lost or damaged and it has not caught up, and otherwise *from disk*.
A marker that is made with the vote key tells a first start from a lost log. A quorum of current confirmations suffices as before. Otherwise the starting ledger asks the other ledgers' replicas (`server/src/witness.rs`), which answer even while they wait to start themselves:

- A valid certificate of a header that the ledger lacks bars the start. It takes a quorum of validators to forge one, so a captured ledger cannot. A frozen lane shows none, since its certificates may be forged.
- If a quorum has its logs, a silent ledger is awaited for 3 s. If the quorum needs a lost log, every other ledger must answer, and `health` names those that have not.
- No signed header may be left, so a recovery's `lost` may now be such a certificate.

**Tests.** `plain/validators_without_votes.py` with empty disks, with old disks beside a PostgreSQL ledger, and with nothing restored. There are unit tests in `restore_check.rs` and `memory.rs`,
and `a_certificate_of_the_ledgers_own_committee_shows_lost_history_too`. The simulation's validators always count as current, so it does not cover this.

**Cost.** Replicas and agents now connect to other ledgers. When validators have restarted with a ledger, and at a first start, a silent ledger delays it by 3 s.
A whole ledger that starts while fewer than a quorum of validators have their logs waits for every other ledger, so in that state a captured ledger, or one that joined and never started, can hold it up until the operator overrides the check.
A forged certificate that has frozen no lane bars its source in the same way, unless a quorum is current. `Latest` and `Condition` have new fields, and `Diagnostics` has a new call. `lost` has a second form, which an older release cannot decode.
No signed bytes changed. Speed was not measured: nothing changed while a ledger runs.

**What remains.** In two cases no node that answers knows of the lost header, so the ledger cannot tell them from an ordinary restart, after which it must go on:

- More than f signers are Byzantine or have *old* logs, the other signers are silent, and so, for 3 s, is every ledger that accepted the certificate. To wait longer would let any ledger stop another that restarts with the validators.
  `old_logs_beside_a_silent_ledger_confirm_no_restored_ledger` is marked as expected to fail. A first-start marker that is copied a second time makes an empty log pass for such an old one.
- More than f signers are Byzantine or have lost their votes, the others are silent, and no ledger has accepted the certificate, or only on a lane that is frozen. A relayer that still holds it can then deliver it, and the lane freezes as after any fork.
