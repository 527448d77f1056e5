# postgres-9: a deferred constraint refused every payment, or blocked every lane

**How it showed.** Books whose deferred trigger checks that each entry balances declined 3 of 3 valid payments. With `set constraints all deferred` in the function, one bad message failed every commit.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** Constraints were made immediate before the call.

**Fix.** They are made immediate after each call, inside the block that can undo it.

**Tests.** `a_deferred_constraint_that_holds_when_the_function_returns_refuses_nothing` and `a_message_that_breaks_a_constraint_which_the_function_deferred_is_refused`.

**Cost.** None.
