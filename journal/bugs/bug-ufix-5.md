# ufix-5: an `integer` column for steps overflows after a restore (open)

**How it showed.** An owner's function stored the step as `integer`. After a restore, good payments were refused as `overflow`.

**Who found it.** An outside check of recent fixes.

**Cause.** The offset of [sql-5](bug-sql-5.md). Steps have always been `bigint`, but the guide named no type.

**Fix.** None. The guide and the changelog ask for `bigint`. The offset stays, since a lost payment that reads `delivered` is worse than a refund.

**Test.** None yet.
