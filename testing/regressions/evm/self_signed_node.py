# test: a_chains_node_may_have_a_self_signed_certificate_if_that_is_trusted
"""A stand-in for a node names another chain, so `evm deploy` shows whether it has connected."""

import json
import os
import ssl
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from fixture import Network, execute, expect, folder, main


class OtherChain(BaseHTTPRequestHandler):
    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        reply = json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": "0x7"}).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)


def certificate():
    """It has the defaults of `openssl req -x509`, which mark it as an authority's."""
    root = folder()
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate -subj /CN=node"
    execute(*make.split(), "-addext", "subjectAltName=IP:127.0.0.1", cwd=root)
    return root / "certificate", root / "key"


def check():
    own, other = certificate(), certificate()
    tls, server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), HTTPServer(("127.0.0.1", 0), OtherChain)
    tls.load_cert_chain(*own)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    chain = f"{{ rpc = 'https://127.0.0.1:{server.server_port}', chain_id = 1 }}"
    net = Network.init((1, 1), tables=f"[ledger.0]\nkind = 'evm'\nchain = {chain}\n")
    owner = net.json("evm", "key", "owner.key")["address"]
    for (trusted, _), words in (own, "is on chain 7"), (other, "certificate"):
        environment = {**os.environ, "SSL_CERT_FILE": str(trusted)}
        deploy = ("evm", "deploy", 0, "--key", "owner.key", "--owner", owner)
        said = net.run(*deploy, check=False, env=environment).text
        expect(words in said, f"`evm deploy` did not say `{words}`: {said}")


main(check)
