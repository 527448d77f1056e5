# wcore-1: after a change of keys, `limits approve` denied an executed order

**Who found it.** An outside check of the core.

**How it showed.** An order was executed, and a signer's key was then replaced. `limits approve` of its file said that nothing was handed in.

**Cause.** The command took a file for complete only by the current governors' signatures, and dropped the others when it saved it.

**Fix.** A file was complete if it has a quorum under any revision of the ledger's keys. It keeps those signatures until it has a current quorum, which can ask the ledger.
Until then the command exits with 3, unless the order's number is still free. An order for several lanes also takes the current revision's number when it is signed again.

**Test.** `testing/regressions/governors/order_across_a_revision.py`, which failed before for both kinds of order.

**Cost.** No format changed. After the quorum was raised, a new order with the old count of signatures is also treated as possibly handed in.
