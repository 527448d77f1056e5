# evm-era-end: a chain took a restored peer's lost payments without their debits

**How it showed.** An earlier review had noted that a hostile courier could do this for a block or two. The cause was found by reading.

**Cause.** The sealers' host applied `EraEnded` as soon as it was logged, and `recovery reconcile` then took the chain's records as final. The contracts accepted the old era until f + 1 sealers had voted for a stop.
An action that resumes the lane, and had its votes already, could also be executed afterwards.

**Fix.** The note waits in the agenda. The sealers stop the lane, and then execute a fence: an action without calls, which takes the lane's nonce. Only then does the host end the era.
Waiting for the stop alone would have left the second gap. The council takes a fence without the owner only for one lane that is stopped or closed, or was never opened.
The first version left out closed lanes, which nobody stops, so their fence waited for an owner who was never asked. That locked the lane's claims, and the peer's `reconcile` never ended. A review of the change and an outside check of the clients both found it. Its tests are `test_a_fence_needs_the_owner_until_its_lane_is_closed` and `a_closed_lanes_claim_is_paid_after_its_peer_returns_from_a_backup`.

**Test.** `a_lost_payment_that_arrives_before_a_slow_stop_is_debited`, the two tests `an_era_is_not_said_to_have_ended_while_…`, and `test_a_fence_needs_no_owner_and_voids_the_votes_to_end_a_stop`.

**Cost.** `reconcile` waits for a stop and one action more. The fence voids the owner's open votes about that lane.
