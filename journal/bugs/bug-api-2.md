# api-2: a lane's pages missed payments after a restore (record-5)

**How it showed.** A check of clients and privacy found it. Following `next` left out 6 of 12 payments, with no error.

**Cause.** The cursor had no era, and the restored source used its numbers again.

**Fix.** `next` has the era, and gets 410 if its message was lost.

**Tests.** In `testing/regressions`, `api/api_2_lane_pages_skip_after_restore.py`.

**Cost.** `next` is no longer a number.
