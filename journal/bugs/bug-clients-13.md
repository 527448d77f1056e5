# A stream of receipts from a distant database fell ever further behind (clients-13)

**How it showed.** An independent review of the clients put 100 ms between a gateway and an agent. The stream was 40 s late after a minute, while one from a reference ledger kept up.

**Cause.** An agent gave one receipt for each call, and made more than ten a second.

**Fix.** `History.Receipt` takes `with_following`, as a replica's lookup does. The agent then reads on through its blocks, and adds up to 32 receipts or 256 KiB. It adds none from before an adoption. The client verifies each,
and that they have no gap.

**Test.** `clients/stream_falls_behind.py`, which was 44 s late without the fix.

**Cost.** Two optional fields. One call may read up to 128 blocks, which are charged to its caller.
