# After a restart, an archive posted 12.50 CHF as `1250`, and answered a retired key

**How it showed.** The checks of the clients, of an operator's tools and of a bank's daily use found it four times. An archive started while no ledger answered. Its webhook then signed a credit with `"asset": "4", "amount": "1250"`, under the credit's only id. A governor's key that had been retired read the whole statement, and its successor was refused. A command in a folder that had never heard of the asset printed the same `1250` in a CSV.

**Cause.** There were two. `discover` never fails, and without a ledger it keeps the stored changes only up to the last admission of a ledger, so the archive and the gateway began with the keys and assets of genesis. And `Register::decimal` gave an unknown asset no decimals, which turned that ignorance into a number.

**Fix.**

- `Register::decimal` returns an `Option`, so each caller had to say what an unknown asset means. A body's `amount` is null, an account over HTTP gets 503, and a webhook waits with its cursor in place.
- The archive and the gateway start with `rediscover`, which loads the stored changes. The archive also keeps them in its own `data`, since the network's folder may be read-only.
- A statement carries the archive's assets. Its amounts were the archive's word already.

Failing a statement that has an unknown asset was rejected: a hostile ledger can name an asset that will never exist, and the refused row would end all statements of its day.

**Cost.** A start verifies each stored change once. A page of a statement has about 12 more bytes for each asset.

**Tests.** `testing/regressions/archive/restart.py`, and `an_amount_of_an_unknown_asset_is_no_decimal`.
