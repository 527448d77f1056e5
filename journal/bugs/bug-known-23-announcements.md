# known-23, in part: a forged announcement outlasted the recovery

**How it showed.** A forged announcement of a cap of 0 stopped a ledger's payments to the announcer, and the recovery did not undo it. The project's own documents admitted it.

**Cause.** An adoption moved the cursor back, and left the announced limits as the forgeries had set them.

**Fix.** An adoption that reopens an announcement returns to the lane's first caps and budget. A recovered ledger announces its limits again on each lane that has had an order.
An announcement is applied even if its leaf was reopened, or a forger could have the true ones skipped by sending them first.

**Test.** `no_forged_announcement_outlasts_a_recovery`.

**Cost.** After a recovery, a lane that has had an order carries one message for each asset, and one more. Until they arrive, the adopter may work with the first limits. The snapshot keeps one number for each lane.
