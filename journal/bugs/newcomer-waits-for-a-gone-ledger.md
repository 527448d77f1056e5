# A newcomer waited for a ledger that was gone before it joined

**Symptom.** `limits open --from-all` opened the lane from a ledger that was gone, and the newcomer then stood at a restart, waiting for it as a witness. If the lane stayed paused, `health` and `positions` failed. Recorded plays of joins after a leaving found it.

**Cause.** Only an order or the other ledger's header closes a lane, and each reader had its own idea of a lane that was never used.

**Fix.** `Host::has_never_dealt_with` is the one rule, and such lanes are reported as closed. Closing them in a newcomer's first block would have been simpler, but would change how recorded blocks execute.

**Test.** `succession/newcomer_after_gone.py`.
