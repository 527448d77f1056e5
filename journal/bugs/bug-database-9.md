# database-9: `connector check` passed connectors that create or lose money

**How it showed.** Four changed examples passed all 15 checks. One credited a transfer that it refused, one paid a refund twice, one dropped the second asset, and one dropped a step's effects after 1,000.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** The checks read only one account and one asset, refunded no real send, and made no large step.

**Fix.** They now open the unknown account afterwards and read it, read the second asset if it was accepted, refund a send that was refused, and apply 8,192 effects in one step.

**Tests.** Four new defects in `connector_check.rs`, and `testing/regressions/database/check_passes_wrong_connectors.py`.

**Cost.** The application's `balance` must print 0 for an account that has none of an asset.
