# Python's `wait` timed out for a payment that a slow chain had applied

**How it showed.** An outside check of the clients found it. With finality after 16 s and a `patience_s` of 8, `wait` raised `TimeoutError` although it held the verified receipt.

**Cause.** The fix of [api-18](bug-api-18.md) demanded a header from at most 5 s before the call. A chain's newest header is as old as its finality takes. The same rule failed for any destination that made no blocks.

**Fix.** `wait` asks for no header. Exempting chains would have left [the rule's other regression](bug-python-wait-kept.md), so the rule is gone.

**Test.** In `testing/regressions`, `evm/python_wait_on_slow_chain.py`.

**Cost.** api-18 was open again, until [its present fix](bug-api-18.md), which asks every ledger but a chain for a header.
