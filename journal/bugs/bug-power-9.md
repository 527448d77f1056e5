# A stranger could end a replica through its metrics port (power-9)

**How it showed.** An attempt to break the fix of users-1 opened 4,146 connections to a replica's metrics port. The replica ran out of files and stopped.

**Cause.** That port was the last one that was served without limits.

**Fix.** It is served like the gateway, with at most 64 connections and 16 MiB of unread answers.

**Test.** `testing/regressions/power/metrics_flood.py`.

**Cost.** A flood can evict a scraper's connection. The port still has no quota of processor time, and belongs on a private address.
