# clients-19: a web page could read a closed network through the local gateway

**How it showed.** With `public = "closed"`, the gateway on loopback gave balances and references to a request with `Host: evil.example`, as a page sends after DNS rebinding. The independent review of the clients found it.

**Cause.** Only the faucet checked `Host`.

**Fix.** On a loopback address every route checks it. `--http-name` adds a reverse proxy's name.

**Test.** `rebinding.py`.

**Cost.** A gateway on loopback behind a proxy that keeps the `Host` needs the new flag, and answers 403 until it has it.
