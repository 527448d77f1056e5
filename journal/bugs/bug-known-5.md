# One flipped bit in `KEY.rotation` kept a validator down for good (known-5)

**How it showed.** The project's own documents admitted it, and a script showed the cost: with one of four validators down and one bit flipped on another, no payment arrived.

**Cause.** The file had one copy, and the validator refused to start without it, although only its votes on the next committee depend on it.

**Fix.** The record has two copies, and no vote leaves before both hold it. Each start writes both again from the first that is intact. With neither, the validator learns the
chain from the sources and signs checkpoints, handovers included. It votes on no change of committee with that key again: it cannot know in which epoch it last voted, because the chain
that it is shown may be short. It stores nothing, so the loss is found again at each start. Another key's, network's or version's record is still an error.

**Tests.** `either_copy_of_a_record_is_enough_and_without_both_a_key_votes_on_no_change` in `stalled_changes`, `a_validator_without_the_record_of_its_keys_votes_signs_only_checkpoints`,
which replaces the test that it does not start, and `testing/regressions/known/damaged-rotation-file.sh`.

**Cost.** Each vote on a change takes two synced files in place of one, not measured. A leaver without its record counts its deadline from its last start. With f others dead, such a validator's absence still prevents a change.
