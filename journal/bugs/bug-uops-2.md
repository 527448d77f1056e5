# uops-2: a statement about two restores debited a payment twice

**How it showed.** In an outside check of the operator's tools, a statement without the column `era` named a payment of era 0 and one of era 1. `limits debit` took both for era 1, and debited the first again.

**Cause.** The fix of [ops-4](bug-ops-4.md) refused to guess only if the whole statement fitted two restores. `limits credit` shared that check, and `recovery reconcile --statement` had none.

**Fix.** All three check each line against the eras in which any restore has lost its number.

**Tests.** `a_statement_of_two_restores_debits_nobody_twice` and `a_line_that_fits_two_restores_needs_its_era`.

**Cost.** After a second restore, more statements need the column `era`.
