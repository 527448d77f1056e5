# api-9: an exposed gateway showed a private ledger to anybody

**How it showed.** A check of clients and privacy found it. After the nodes' copies of `network.toml` were given `[access]` tables, a gateway with no flag still served balances.

**Cause.** It judged the network open by its own copy, and read with a key that the nodes now listed.

**Fix.** Such a gateway serves callers without its key, so the nodes decide what a stranger sees. Only health and metrics use the key. Refusing to serve without a flag would have broken every open network's gateway.

**Tests.** In `testing/regressions`, `api/api_9_gateway_copy_opens_private_ledger.py`.

**Cost.** It loses a listed client's share of the nodes until it has `--http-open` or a token.
