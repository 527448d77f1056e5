# test: heavy::a_repeated_send_from_a_chain_is_undecided_if_the_node_answers_with_an_error
#   bug: uclient-6
"""The repeat of an undecided `send` from a chain must not exit with 1 if it was delivered.

An overloaded node answers with geth's error "request timed out". The repeat then cannot tell, and
must exit with 3. --control has the node answer HTTP 503 instead. Needs anvil on the PATH.
"""

import json
import re
import shlex
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import CONTROL, SMALL, Bug, Network, main, until

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def overload_after_a_broadcast(network):
    rpc, overloaded = network.json("evm", "show", "london")["rpc"], threading.Event()

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            error = {"code": -32002, "message": "request timed out"}
            reply = json.dumps(
                {"jsonrpc": "2.0", "id": json.loads(body)["id"], "error": error}
            ).encode()
            if not overloaded.is_set():
                reply = DIRECT.open(
                    urllib.request.Request(rpc, body, {"Content-Type": "application/json"})
                ).read()
            elif CONTROL:
                return self.send_error(503)
            if b"eth_sendRawTransaction" in body:
                overloaded.set()
            self.send_response(200)
            self.send_header("Content-Length", len(reply))
            self.end_headers()
            self.wfile.write(reply)

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for file in network.dir.rglob("evm-0.toml"):
        file.write_text(
            re.sub(
                r'rpc = ".*"', f'rpc = "http://127.0.0.1:{server.server_port}"', file.read_text()
            )
        )


def check(folder):
    network = Network(folder / "net", [*SMALL, "--kinds", "evm,reference"])
    overload_after_a_broadcast(network)
    before = network.cli("balance", "frankfurt/1").stdout
    pay = shlex.split("send transfer --from london/5 --to frankfurt/1 --amount 100 --timeout 3")
    first = network.cli(*pay, check=False)
    assert first.returncode == 3, first
    until("the delivery", lambda: network.cli("balance", "frankfurt/1").stdout != before)
    flags = re.search(r"--nonce \d+ --salt \w+", first.stderr)[0].split()
    repeat = network.cli(*pay, *flags, "--json", check=False)
    print(repeat.stdout, repeat.stderr)
    if repeat.returncode not in (0, 3):
        raise Bug(f"the repeat of a delivered payment exits with {repeat.returncode}")


main(check)
