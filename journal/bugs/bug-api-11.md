# api-11: Python's `pay` neither paid nor gave up

**How it showed.** A check of clients and privacy found it. Beside another sender from its account, it signed 83 times in a minute.

**Cause.** The loop after `NonceTaken` had no bound, and always took the next nonce.

**Fix.** It skips ahead after three losses, as the Rust client does, and raises `NonceTaken` after `patience_s`.

**Tests.** In `testing/regressions`, `api/api_11_python_pay_never_ends.py`.

**Cost.** A skip leaves a gap in the account's nonces.
