# A payment that became a claim was called failed (clients-66)

**How it showed.** A tester of the fix of clients-61 restored a database from a backup that lacked a payee's account. The payment became a claim, and the governors paid it out. Before and after, its stage was `refused`
and its proof said "failed, nothing to refund". A sender who believed either would pay again.

**Cause.** The receipt records such a transfer as a failure with the reason `Suspended`, and its readers looked for claims only behind a refund.

**Fix.** The stage is `suspended`, and `resolved` once the destination's claims lack it. Both verifiers have the outcome "held as a claim by its destination", which `--accept refused` does not take. `send --wait` exits with 3,
and Python's `Outcome` has `held`.

**Tests.** `database/restored_claim_status.py`, which failed without the fix, and the vector "a transfer that became a claim".

**Cost.** One more outcome of a proof. The message of a suspended refund now has these stages too.
