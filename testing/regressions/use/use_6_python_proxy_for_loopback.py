# test: python_gives_a_proxy_no_token_of_a_local_gateway
#   bug: use-6
"""The shell has `http_proxy`, as in most companies, and the Python client talks to a gateway on
127.0.0.1.

Its requests and its token must stay on this machine. The proxy here is a mock that answers 503.
--control leaves the variable unset.
"""

import base64
import http.server
import os
import threading

from common import CONTROL, SMALL, Bug, Network, main
from tidewater import Client, Key, reported_genesis

TOKEN = "made-up-token-0123456789"
SEEN = []


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        SEEN.append(base64.b64decode(self.headers.get("Authorization", "").removeprefix("Basic ")))
        self.send_error(503)

    def log_message(self, *_):
        pass


def check(folder):
    (folder / "token").write_text(TOKEN)
    network = Network(folder / "net", [*SMALL, "--http-token-file", folder / "token"])
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
        del os.environ[name]
    if not CONTROL:
        os.environ["http_proxy"] = f"http://127.0.0.1:{proxy.server_port}"

    url = network.url.replace("//", f"//me:{TOKEN}@")
    try:
        with Client(url, reported_genesis(url), patience_s=30) as client:
            client.wait(
                client.pay(client.faucet("london", Key.generate()), "frankfurt/1", "1", "EUR")
            )
    except TimeoutError as error:
        if not SEEN:
            raise
        leaks = sum(TOKEN.encode() in it for it in SEEN)
        raise Bug(
            f"{leaks} requests gave the proxy the gateway's token. Then: {str(error)[:70]}"
        ) from error


main(check)
