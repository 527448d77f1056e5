# clock-noise: late answers moved a ledger's time

**How it showed.** On a slow machine, two transactions were `submitted` 21 and 41 ms before they were sent, although every node had the same clock.

**Who found it.** The outside checker, in its check 23.

**Cause.** By reading: a replica dated a peer's reading at the middle of its round trip. If three answers were read late, its ledger's time fell back by half that delay.

**Fix.** A reading from within the round trip counts as no difference.

**Test.** `a_late_answer_does_not_make_a_right_clock_wrong`. No test of processes forces it.

**Cost.** A clock that is wrong by less than a round trip is not corrected.
