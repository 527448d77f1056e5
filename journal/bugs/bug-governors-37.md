# governors-37: a pause that others had overtaken was called "in effect"

**How it showed.** While `limits pause` waited for its user's "y", other governors paused and resumed the lane. The command then reported its order as executed and in effect, and payments went on.

**Who found it.** A tester of the operator's tools.

**Cause.** Equal orders have equal digests. The check for a number that had been taken, from [governors-30](bug-governors-30.md), ran only for an order in a file.

**Fix.** Every order has that check after the question. The count of later orders is read after the execution, and if that read fails the command says that it cannot tell.

**Test.** `testing/regressions/governors/order_confirmed_late.py`, which failed before.

**Cost.** One or two more reads for each order.
