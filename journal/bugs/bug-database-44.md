# database-44: returns that failed only together held a lane for minutes, or stopped the ledger

**How it showed.** With an owner's function that fails on two credits to one account, 300 returns to one account held an inbound lane for minutes. With 2,048 returns and 2 ms a call, no step ever ended.

**Who found it.** A tester of the clients, who attacked the fix of [database-34](bug-database-31.md).

**Cause.** Returns came first in a batch, so a message gave way to them in every step. Each conflicting return also took a bisection of its own, and no smaller step has fewer returns.

**Fix.** A batch that fails keeps one return for each of at most 64 accounts, and postpones the others at once. A return gives way to a message. `Poll` reports a return that is due, so the next step follows within a checkpoint interval.

**Tests.** `returns_that_fail_only_together_take_few_calls_and_hold_up_no_message_or_other_return`.

**Cost.** One bad message postpones the further returns of its step, which then follow 64 at a time. With such a function, an account that is paid in every step gets its returns only once that stops.
