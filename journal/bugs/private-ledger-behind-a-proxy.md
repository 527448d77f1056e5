# Behind a plain reverse proxy, anybody read a private ledger's statement

**How it showed.** `tidewater explorer` of a private network listened on loopback, behind nginx with only `proxy_pass`, as the manual advised. A caller with no token got balances, messages and whole statements. With a token and nginx's cache, a caller without it got what another had just read. The checks of the clients, of a bank engineer's work and of outside contracts found these, each by itself.

**Cause.** The gateway took a loopback listener without `--http-name` for one that only this machine reaches. nginx puts the upstream's address into `Host` and adds no header, so nothing failed and nothing prompted the flag. And no answer of the API had `Cache-Control`, while nginx's cache takes no notice of `Authorization`. No test had a proxy.

**Fix.** The listener's address no longer decides who may read. In a private network the private routes need a token or `--http-open`. A gateway whose own copy of the file says that the network is open calls as the public, since the nodes' copies may differ. Only the gateway of an open local network's `up` keeps its key without a flag. One layer puts `no-store` on every answer but the explorer's files.

Refusing requests with `X-Forwarded-For` was rejected, since nginx sends none by default. A private network that `up --listen` makes is not exempt, since nothing in its folder tells it from one that `init` made.

**Cost.** Whoever used a private network's gateway on loopback must add one of the flags. The 403 names both.

**Test.** `answers/private_behind_a_proxy.py` asks every route through a real nginx, with and without a cache.
