# zclient-1: after a restore, the quota of refused messages deleted nothing

**How it showed.** A day after its restore, a database with a quota of 10 MB kept all 150 MB of another ledger's refused notices. Without the restore it kept 48 MB, whose steps were not yet released. No release had this bug.

**Who found it.** An outside check of recent fixes, first by reading.

**Cause.** `limit_refusals` took a step modulo 10¹² for its height. Since the fix of [ufix-5](bug-ufix-5.md), a restore's offset is no multiple of that, so no later step seemed to be released.

**Fix.** Each row of `refused_steps` stores its height. Earlier rows have none, and their offsets are multiples of 10¹². No other function takes a height from a shown step.

**Test.** `the_quota_of_refused_messages_holds_after_a_restore`.

**Cost.** Eight bytes for each source and step that has a refusal.

**What failed.** The first script also failed on the code before ufix-5, since an agent releases nothing for a day after a recovery. It had to set the clocks forward.
