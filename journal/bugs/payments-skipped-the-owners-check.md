# Payments skipped the owner's check, and its trigger saw a wrong total

**Found by** the review of the shorter send, before `42474383`.

**How it showed.** A check that an owner had added to `ledger_private.debit` was passed by most single payments, and by sets of many senders. A trigger on `entries` saw a single payment's total without its debit, and could deadlock with a set.

**Cause.** The short ways updated the totals themselves, and `debit_one` wrote its entry first.

**Fix.** They are taken only while that function is as it was installed, and every way writes its entries last. The upgrade to schema 23 brings both to a database of `42474383`.

**Cost.** With an edited function, each payment takes the long way.

**Tests.** `a_change_of_the_owners_functions_holds_for_a_sessions_next_payment`, `a_check_in_the_examples_debit_holds_for_each_payment_of_a_set` and `a_trigger_on_the_examples_entries_sees_the_total_with_its_debit`.
