# A relayer of some lanes did not freeze an accepted forgery (core-7)

**How it showed.** An outside check of the core paused a relayer that was listed for only one of its source's lanes, while a quorum forged 1,000,000 EUR on that lane. A minute after it resumed there was no evidence and no freeze.
The destination's own check of its certificates later hid this, but that names no validator, and needs a link to the source.

**Cause.** A true certificate whose block is pruned is a suspect until a read of each of its lanes is answered or pruned. A refused read counted as neither. So sixteen true certificates filled the destination's queue for good, and each later suspect was evicted at once.

**Fix.** A refusal, on which f + 1 replicas must agree, ends the wait for that lane.

**What was rejected.** Evicting examined suspects before new ones would let later certificates displace a forgery whose source was only slow to answer.

**Test.** `a_relayer_of_one_lane_freezes_a_forgery_that_it_did_not_see_live` is the check's script, with the destination cut off from the source.

**Cost.** A relayer that is listed for a further lane does not examine its cleared certificates again until it restarts, or the source hands over.
