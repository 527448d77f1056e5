# An adoption skipped a true payment, or applied one twice (safety-2, known-12)

**How it showed.** A forgery took a true payment's number, and the governors adopted the recovery after the destination's retention. The lane resumed after the payment, and every command then called it delivered. An independent review of the trusted core found that.
The project's own documents admitted the other half: a forged copy of a later message was applied again if its leaf had been pruned.

**Cause.** An adoption needs the forged leaves, and they were only in the destination's blocks, which it prunes.

**Fix.** The host keeps the leaves that the source's own header has not [confirmed](bug-safety-4.md) in its state. So they survive pruning and state sync on both kinds of ledger. `recovery adopt` reads them, and a ledger refuses an adoption that leaves one out.
An adoption that may still pass over messages sends a disclaimer, and neither end takes the silence for a delivery. The leaves that an adoption reopened used to stay in every snapshot for ever. They now go once the source has confirmed their numbers.

**What was rejected.** Keeping the blocks while a lane is stopped lets a captured ledger fill every other's disk, and misses a forgery that is not yet disputed. Dropping the oldest leaves above a bound lets a forger push out the ones that matter.
So the bound pauses the lane. It is several seconds of the fastest drain, during which a relayer confirms four times a second.

**Tests.** `a_displaced_payment_arrives_after_a_recovery_that_outlasts_the_retention` on real processes, `a_message_that_an_adoption_passes_over_is_never_settled_as_delivered`,
`an_adoption_finds_the_forged_leaves_in_the_state_and_must_list_them` and `a_source_that_never_signs_pauses_its_own_lane_before_its_leaves_fill_the_state`.

**Cost.** 32 bytes of memory for each verified message that waits for a block, and for each applied one until it is confirmed. A source that hides its headers can add 128 MiB to a reference ledger's state, and 16 MiB to an agent's. The effect on a drain was not measured. A lane that applies more than four million messages between two confirmations waits for the next one.
A forgery from before the upgrade has no such leaves. There is a new cause of a pause, `unconfirmed`.
