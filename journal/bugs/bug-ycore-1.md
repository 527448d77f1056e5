# ycore-1: a refused call ran after a restore (partly open)

**How it showed.** In an outside check of the core, a call expired and was sent again. Over 65,536 later messages of its lane were refused, and its destination was restored. The expired call then ran.

**Cause.** A source's state keeps only the last 65,536 refusals, and an older message without value counts as delivered.

**Fix.** `recovery reconcile` reads the older refusals from the source's blocks, and lists them too. The ledger's rules are unchanged.

**What was rejected.** Lowering `known_from` as well. After an earlier restore, the source's blocks may call a transfer delivered that is only held, and it would then be credited.

**Test.** `a_call_that_was_refused_as_expired_does_not_run_after_a_restore`.

**Cost.** A second pass over those blocks. If they are pruned between two signatures, the first governor signs again.

**Left.** The call still runs if those blocks are pruned. By reading, it also does if it is behind a million other refusals, or on a private network, whose excerpts have no outcomes.
