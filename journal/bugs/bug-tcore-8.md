# tcore-8: a gone ledger could not start again after changes of committee

**How it showed.** In [an outside check of the runbooks](../reviews/runbook-check.md), frankfurt paid london 500 EUR and left. Two of four validators were replaced, and london was restored from before that payment.
Frankfurt was started again, as the runbook says, and logged "not signing until a quorum of validators confirms". So `reconcile` did not end, and the payment did not come again.

**Cause.** Frankfurt asks the last committee that it knew. The leavers have erased their keys, since they wait for no ledger that is gone.

**Fix.** A starting ledger whose own state shows that it has left, with every lane closed, reads the changes of committee from the other ledgers. A member that they have removed counts as one that reports nothing.
It still needs its own data, and real confirmations from f + 1 members, so that an honest one is among them. A later header still bars it, and the removed members permit no operator's word.

| rejected | why |
| --- | --- |
| Follow the handovers, and ask the newest committee. | A validator that was seated later never saw the ledger's headers. Its report would confirm an operator's word for any backup. |
| Let a ledger with closed lanes start without the validators. | A snapshot of a whole machine often starts before its network does. Validators that are merely out of reach could have refuted it. |
| Excuse any number of removed members. | Once all had been removed, the quorum would consist of empty reports alone. That is `skip_validator_checks` without the operator's word. |
| Do the same for any ledger that is marked as gone. | One that was taken for dead has open lanes, and may have a successor. It needs `skip_validator_checks`, as before. |

**Tests.** `a_ledger_that_has_left_starts_again_once_its_validators_are_replaced`, and the unit tests of `departed.rs`.

**Cost.** If whole disks of such a ledger are rolled back, fewer validators can refute that, and the one honest member that answers may have missed the later header. Only its own accounts can be affected. The removed validators had erased their votes before this fix too.

**What remains.** With f or fewer of its last validators left, the ledger needs `skip_validator_checks`. `more_than_f_validators_must_really_confirm_even_if_all_have_departed` asserts that wait.
