# The harness cannot play or judge a real loss of power (open)

**Found by** the test at scale, at `42474383`. Its id is scale-3.

**How it showed.** Five ledgers lost their configurations in a cut. With those synced, the judge gave a rate of 5,357 where 8,000 were carried.

**Cause.** The harness rewrites configurations without a sync. By reading, its files of timings are not synced either.

**Fix to try.** Write them with `durable_file`, and take an interrupted host's figures from the loads' receipts.

**Test.** None is in the project.
