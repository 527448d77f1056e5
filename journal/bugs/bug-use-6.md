# use-6: Python gave a local gateway's token to a proxy, and could not send a slash (use-12)

**How it showed.** A check of plain use found it. With `http_proxy` set, requests for 127.0.0.1 went to the proxy. A base64 token gave "Invalid port".

**Cause.** httpx was given the whole URL, and the environment's proxies.

**Fix.** A loopback address is reached directly. The token is taken out, up to the last `@`, before the URL is parsed.

**Tests.** In `testing/regressions`, `use/use_6_python_proxy_for_loopback.py` and `use/use_12_token_with_a_slash.py`.

**Cost.** An `@` in the URL's path must be written `%40`.
