# api-12: the repeat of a delivered `send` exited with 1

**How it showed.** A check of clients and privacy found it. A restore had lost the payer's account, and the repeat said that there was none.

**Cause.** A missing account was always a plain failure.

**Fix.** With `--nonce`, on a ledger that has had a recovery, a missing account or a wrong key ends with 3.

**Tests.** In `testing/regressions`, `api/api_12_send_repeat_fails_for_paid.py`.

**Cost.** There a mistyped account gets 3 too.
