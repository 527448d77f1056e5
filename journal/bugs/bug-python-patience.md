# Python's client failed with an infinite patience

**How it showed.** A tester of the clients found that `Client(patience_s=float("inf"))` raised `OverflowError` on every request.

**Cause.** The fix that ends a request at its deadline sets a timer, which cannot be infinite.

**Fix.** The patience is at most a million seconds.

**Test.** `test_an_infinite_patience_is_accepted`.

**Cost.** A request gives up after eleven days.
