# safety-8: since joins, two conflicting certificates could name nobody

**How it showed.** An independent review of the trusted core broke promise 5 in two ways, with 40 validators and no recovery.
A quorum decided twice on the change that admits a ledger, and two proofs of that ledger's first message verified with different bodies.
And a newcomer accepted a certificate of the new epoch at a height that the old epoch had certified. Each time, 0 validators were named.

**Cause.** A change was a quorum's second votes of one attempt, and an honest member may cast those for two proposals in two attempts.
A newcomer's light clients began in its own first epoch, with no lower bound on heights.

**Fix.** The second vote is now a precommit with a tag of its own. A member that sees the decision casts one commit vote for the epoch and committee, and
remembers it across trust anchors. It signs the bytes of the old vote of attempt 0, and a change is valid only with that attempt. Two changes are evidence.

A newcomer follows each older source from that source's first epoch, as a message proof does. Until its own first epoch, a handover must name the committee
of its admission, so retired keys can install no other.

**What failed on the way.** The review proposed to start one epoch earlier. That only moves the hole, because the earlier epoch then has no lower bound.
Letting attempt 0 decide without a further round fails too: a member that voted in attempt 0 could not confirm a later decision without being named.
A tester found that a commit vote which was remembered without its proposal ended all changes of that committee (safety-29), so the proposal and the lock are now kept with it:
`a_change_is_completed_again_after_a_trust_anchor_leads_back_to_its_epoch`. An old record's second vote of attempt 0 counts as the commit vote (safety-30).

**What remains.** A ledger that gains a source by its own recovery starts that light client in the recovery's epoch, on its governors' word. If the source is
older than that epoch, the client has no lower bound until the next handover. A false certificate there is disputed and freezes the lane, but its signers are
named only if they also sign the truth. The same holds for the light clients of a newcomer that joined before this fix, and for the certificate in a source's receipt,
whose chain begins with the lane. The fix left to try is to let such a ledger take the changes that it missed, and start the client where the source began.
`a_ledger_that_gains_a_source_by_a_recovery_takes_no_certificate_for_a_height_of_an_earlier_epoch` is marked as expected to fail.

**Tests.** `two_message_proofs_for_one_lane_and_height_of_a_newcomer_name_fourteen`, `a_newcomer_takes_no_certificate_that_conflicts_with_one_of_the_epoch_before_and_names_nobody`,
`a_newcomer_follows_an_older_source_from_its_first_epoch_and_only_through_the_true_committees`, `no_byzantine_quorum_restart_or_trust_anchor_makes_a_member_commit_to_two_proposals`,
`a_record_from_before_precommit_votes_keeps_its_lock`, and `vectors/rival_changes.json`.

**Cost.** A change takes one more exchange of reports, and a newcomer's inbound lanes wait for one submission for each earlier epoch. Neither was measured.
More than f keys of a committee that retired before a join can now stop the newcomer's lanes with a false handover, as they could already freeze the founders'.

A validator's report has a third vote, so all validators must be upgraded before the next change, and none should be pending meanwhile. `KEY.rotation` has a new layout, and the old one is still read.
Every earlier change that was decided in attempt 0 stays valid, and that is every change that had no rival. One that was decided later verifies only if the network file lists it: see [safety-26](bug-safety-20.md).
