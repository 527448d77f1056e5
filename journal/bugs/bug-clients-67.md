# The outside checker expected `refused` for a refund that became a claim (clients-67)

**How it showed.** CI's run of the play `repairs` failed two comparisons of check 24, and its output was cut before their details. Three of three further plays failed in the same way, two of them with CI's seed:
"1/0/114 has the stage resolved and not refused".

**Who found it.** A run of CI.

**Cause.** The check was wrong, and the gateway was right. Since [clients-66](bug-clients-66.md), every message whose value its destination holds as a claim is `suspended` and then `resolved`, also a refund.
The check expected that only of the payment that such a refund answers. The play nearly always asks about such a refund, so neither the seed nor the load mattered.

**Fix.** The check expects these stages of the refund too, and docs/http.md says so. The play now waits until the refund about which it will ask has been suspended.
A failing checker ends with its failures, and `.ci/run` repeats them at its own end.

**Test.** The three records pass the new check. A falsified record, in which such a refund is called `refused`, must fail it.

**What failed on the way.** Five plays at load averages of 500 to 730, on 32 cores, failed for lack of time. Two did not end, one of them with ten times the usual sample. In three, the gateway could not tell, left steps out of timelines,
or named silent ledgers, which fails checks 24, 25 and 32. Those limits are unchanged, so the checker still needs a machine that is not overloaded. Check 32 crashed on a silent ledger, and now reports it.
It is not known why a transaction that was sent again got no answer in 30 s there, while its ledger made blocks. The first form of the play's new wait asked for a refund's receipt, which crashed check 31.
One whole run at a load average of 460 failed checks 23, 24 and 34 in `liars`, and missed five falsified records. Its arrival times were up to 0.4 s early, we infer because a replica corrects its clock by its peers' delayed messages.
The next whole run, at 150, passed.
