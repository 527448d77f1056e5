# xfix-3: a restored ledger waited for one that was gone

**How it showed.** In an outside check of the fixes, a restored ledger restarted while two validators had new disks. It waited for a gone ledger with which it had never opened its lanes.

**Cause.** The fix of [tcore-7](bug-tcore-7.md) knew such a lane by the reason of its pause. After a restore that reason is `restored`, and a gone ledger's lane is never reconciled.

**Fix.** The start reads the governors' own pause of the lane.

**Test.** `a_restored_founder_starts_without_a_gone_ledger_that_it_never_opened`.

**Cost.** None beyond that of tcore-7.
