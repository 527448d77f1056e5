# After a journal was lost, nothing asked for a new backup

**Found by** the check of the operator's tools at `42474383`.

**How it showed.** The agent went on by its operator's word, with a new journal. Every backup was then useless, and `health` said nothing. The loss of only a part of the journal did give a warning.

**Cause.** Gaps were sought only between segments, so a journal that began late looked pruned.

**Fix.** Pruning deletes segment 0 first. So a journal that still has it, and does not begin with step 1, lacks the earlier steps. That is a gap until the owner names a later backup. A ledger with `single_copy` is left out, since it prunes by size.

**Cost.** A standby's journal, and one that began at an upgrade, also warn until they are first pruned.

**Test.** `a_journal_that_began_late_has_a_gap_until_the_owner_names_a_backup`.
