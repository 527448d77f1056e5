# One cent with a long reference stopped the payee bank's webhook for good

**How it showed.** The check of a bank's daily use sent a reference of 600,000 bytes. The event had it as hex, a receiver with the usual limit of 1 MiB answered 413, and no later credit was posted.

**Cause.** An event had the whole row, whose size a stranger chooses, at the head of a queue that never skips.

**Fix.** An event has the first 4,096 bytes of a reference, and its length in `data_bytes`. The only other part that could grow was the list in `credits.missed`, which now has 64 gaps at most. So no event exceeds 16 KiB. Skipping a refused event was rejected, since that loses a credit.

The check against outside tools found two more ways in which a usual receiver refuses: requests had no `User-Agent`, and `Retry-After` was ignored. Both are mended. A `Retry-After` that is a date is still ignored.

**Cost.** A receiver that needs more than 4,096 bytes of a reference must fetch the message.

**Test.** `testing/regressions/archive/long_reference.py`.
