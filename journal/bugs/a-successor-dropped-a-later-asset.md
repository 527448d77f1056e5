# A database's successor opened without an asset that joined after the backup

**Found by** the check of the operator's tools at `42474383`.

**How it showed.** The backup had 1,000 SEK each for two accounts. Both opened with 0, nothing named the 2,000, and `ledger check` passed.

**Cause.** The books were filtered twice by the copy's register, where the newest was meant. Whatever did not pass was dropped without a word.

**Fix.** An asset that joined later has the newest register's decimals, for a database and for a connector's `--books`. A name that the books already use for another asset keeps that meaning. Every other balance is listed under `left_out`, and the output says so.

**Test.** `testing/regressions/succession/later_asset.py`.
