# api-3: a lying gateway made `follow` skip outcomes

**How it showed.** A check of clients and privacy found it. A proxy dropped the eras from the query across a restore, and six payments were missed.

**Cause.** Only the gateway compared the eras.

**Fix.** `follow` compares each receipt's signed eras with those that it began with, and raises `recovered` itself.

**Tests.** In `testing/regressions`, `api/api_3_python_follow_skips.py`.

**Cost.** None.
