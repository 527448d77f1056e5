# test: python_proof_takes_no_receipt_that_the_source_has_lost
#   bug: api-18
"""After its source's fork, a lying gateway gives Python's `proof` a receipt of a lost block.

Two payments are refused. The new branch has the first one's refund and outcome, and lacks the
second one's. The liar replays the proofs from before the fork, of which only the first must pass.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import Net, http, json, until, verdict
from fixture import Disks
from tidewater import Client, Key, OutcomeProof, VerifyError, decode, reported_genesis

REFUNDED, REFUSED = "failed and refunded", "applied, and refused on its source's word"

with Net() as net:
    net.open(2)
    london = Disks(net.root, 0)
    honest = Client(net.url, reported_genesis(net.url))
    alice = honest.faucet("london", Key.generate())

    def refused_payment():
        return honest.pay(alice, "frankfurt/nobody", "1", "EUR")

    def proof(message, outcome, *flags):
        file = net.root / "proof"

        def is_saved():
            file.unlink(missing_ok=True)
            done = net.run("proof", message.id, *flags, "--out", file, check=False)
            saved = done.returncode == 0 and decode(OutcomeProof, file.read_bytes())
            return saved and saved.verify(honest.genesis).outcome == outcome

        assert until(is_saved, 90), outcome
        return message, file.read_bytes()

    def proofs(message):
        return [proof(message, REFUNDED), proof(message, REFUSED, "--from-source")]

    kept = proofs(refused_payment())
    net.run("nodes", "stop", "relayer/0")
    second = refused_payment()
    london.snapshot()
    net.run("nodes", "start", "relayer/0")
    lost = proofs(second)
    london.fork()
    london.be_adopted(1)
    lies = []

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            lie = 200, {"proof": lies[-1].hex()}
            status, answer = lie if self.path.endswith("/proof") else http(net.url + self.path)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        def log_message(self, *_):
            pass

    liar = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    threading.Thread(target=liar.serve_forever, daemon=True).start()
    victim, told = Client(f"http://127.0.0.1:{liar.server_port}", honest.genesis), []
    for message, replayed in kept + lost:
        lies.append(replayed)
        try:
            told.append(victim.proof(message).verify(honest.genesis).outcome)
        except VerifyError as error:
            told.append(error.reason)
    is_right = told == [REFUNDED, REFUSED, "OtherEra", "OtherEra"]
    verdict(is_right, f"for two kept and two lost receipts, `proof` gave {told}")
