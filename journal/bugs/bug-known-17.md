# One caller could stop a gateway's payments (known-17)

**How it showed.** The project's own documents admitted it. It was then reproduced: one address left 256 MiB of request bodies unfinished, and another's notice got 503.

**Cause.** The gateway's budgets were shared among kinds of request and ledgers, but not among callers. Transactions of 1 KiB or more shared one queue, and so did the lookups of receipts.

**Fix.** Each request is charged to its address. Every budget has a reserve of half its size for addresses that hold little of it. Such a caller's transaction bypasses the queue, and a caller's surplus lookups wait in a queue of its own.
Shares for each account were rejected, because anybody can name any account, and the gateway would have to look it up first.

**Tests.** `plain/one_caller_fills_gateway.py`, which failed without the fix, `a_caller_that_fills_a_bulkhead_shuts_out_only_itself` and `nobody_waits_behind_all_that_another_caller_has_queued`.

**Cost.** A gateway can hold half as many requests again. `SessionOptions::unqueued_bytes` became `Session::submit_unqueued`.

**What remains.** A few dozen addresses together, or fewer for the smallest budgets, can fill a reserve, and callers behind one reverse proxy share an address. Without identities a gateway cannot tell those from as many customers.
