# A partial pay-out made a succession leave out the wrong transfer

**Symptom.** A peer closed its lanes, and then paid a part of an older claim. Among transfers of equal amounts, `ledger succeed` took the wrong one for paid back, and credited the wrong recipient. The sums were right, so nothing showed it. A reading of the code found it.

**Cause.** Claims were matched with transfers by counting back from the lane's last claim. A partial pay-out leaves its remainder under a new number.

**Fix.** Every count of remainders that the pay-outs allow is tried. Unless all give one answer, those transfers go to suspense, and the lane says that it may lack some.

**Tests.** `governance/src/succession/pay_outs.rs`.
