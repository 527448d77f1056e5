# A proposal was too large for those who had to read it (agreement-2, stall-10, known-6)

**How it showed.** An independent review of the agreement let a ledger with 256 replicas and long addresses join. The validators decided it, nobody could read
the decision, and no change was possible again. A review of stalls, and the project's own history, showed that a relayer without a listed key could not carry a committee
that had grown from 4 to 9 members.

**Cause.** Three limits had been chosen apart: what is sound, what the agreement's messages hold, and how many keys a ledger decodes for the public.

**Fix.** `Genesis::most_members` is the one bound: eight times the founders, and at least 64. Operators cannot approve a larger proposal, and validators refuse one.
`Proposal::most_bytes` is the size of the largest sound proposal with so many members, a full register and the longest addresses. The agreement's messages, a source's
reply with its handovers, and the keys that a ledger decodes for the public all follow from these two. No sound register is refused, so a full one never forbids
replacing a member. Which decided changes are valid is unchanged.

**Tests.** `a_change_that_the_validators_decide_can_be_read_from_them`, `an_expired_proposal_blocks_no_other_however_large_it_is` and
`no_proposal_is_approved_that_its_readers_would_not_decode` in `stalled_changes`, and `unlisted_relayer_and_larger_committee.py` in `testing/regressions/stall`.
`the_public_cannot_have_a_large_committee_decoded` asserted that 64 members are refused, which was this bug. It now asserts that of 65.

**Cost.** A message of the agreement may have 0.6 to 1.1 MB. With 40 founders a stranger can make a ledger decode 320 keys in place of 80, within the public's share of the
processor. Not measured. A recovery to a committee above the bound, and more than twice the ledger's own, still needs a listed key.
