# After a change of keys, a served receipt needed more than genesis, and retired keys could convict

**Found by.** A reading of the gateway.

**Cause.** A receipt was served bare. Evidence that only retired keys had signed was believed if its source or two other ledgers held it, so a thief and two captured ledgers could get it listed.

**Fix.** A single receipt has a `file` with the key proof. Evidence that rests on a retired key and names no validator is always `unchecked`, and is served in full under `retired`. Python's `convictions` leaves it out.

**Test.** `revisions/served_after_a_revision.py` in `testing/regressions`.

**What no program can do.** A thief's signature by a retired key has the same bytes as one from before the revision, and a ledger's claim to have recorded it earlier is its own word. So a true old fork is `unchecked` too.
Batches and streams leave the `file` out, since it holds every change of committee up to the revision.
