# A gone ledger that did not leave waits for removed validators (open)

**Found by** the check of the core at `42474383`, in 2 of 2 runs. Its id is core-2.

**How it showed.** A ledger stopped, and was marked as gone. Two of four validators were then replaced. With all of its data it did not sign again, and `balance` got no answer.

**Cause.** `has_left` in `departed.rs` needs a revision that says "leaving", and closed lanes in the ledger's own state. A dead ledger has neither.

**Fix to try.** Extend that rule to a ledger that a running one shows as gone. Until then it needs `skip_validator_checks`.

**Test.** None is in the project.
