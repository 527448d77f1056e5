# A pay-out has no row in a statement, and no event (open)

**Found by** [the recorded check](../reviews/check-of-the-record.md), on all three kinds of ledger. Its id is record-5.

**How it showed.** After a pay-out, `status` said `resolved`. The complete statement still said `suspended`, and summed to 7.00 less than the balance. No webhook reported the credit.

**Cause.** An archive keeps messages, and a pay-out is an order.

**Fix to try.** Give pay-outs rows and events of their own.

**Test.** `testing/regressions/archive/pay_out.py`, which is expected to fail.
