# ufix-2: a listener missed an outcome from between a restore and its era

**How it showed.** After a second restore, a listener that kept its `last` missed the outcome of the runbook's early `resolve`.

**Who found it.** An outside check of recent fixes.

**Cause.** That outcome went into the recovery's step, but only the step after it reports the new era, and so has its offset. A pending return, as after `return_doubt`, had the same fault.

**Fix.** A step that may be a recovery leaves both to the next. Numbering them again afterwards was not tried, since it would change rows that a listener may have read.

**Tests.** `ufix_2_listener_misses_step_2.py` and `a_send_that_is_returned_before_the_recovery_is_shown_in_the_new_era`.

**Cost.** They come one step later.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
