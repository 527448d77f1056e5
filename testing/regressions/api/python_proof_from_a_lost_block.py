# test: python_proof_takes_no_receipt_that_the_source_has_lost
#   bug: api-18
"""After its source's fork, a lying gateway gives Python's `proof` a receipt of a lost block.

Two payments are refused. The new branch has the first one's refund and outcome, and lacks the
second one's. The liar replays the proofs from before the fork, of which only the first must pass.
It then also makes up proofs that the new era descends from the lost blocks.
"""

import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import Net, http, json, until, verdict
from fixture import Disks
from tidewater import Client, Key, OutcomeProof, VerifyError, decode, encode, reported_genesis
from tidewater.header import SignedHeader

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

        assert until(is_saved), outcome
        return message, file.read_bytes()

    def proofs(message):
        return [proof(message, REFUNDED), proof(message, REFUSED, "--from-source")]

    kept = proofs(refused_payment())
    net.run("nodes", "stop", "relayer/0")
    second = refused_payment()
    london.snapshot()
    net.run("nodes", "start", "relayer/0")
    lost = proofs(second)
    refund_block = decode(OutcomeProof, lost[0][1]).receipts[-1].signed_header

    def descent(height):
        return http(f"{net.url}/v1/ledgers/0/header?descending_from={height}")[1].get("descent")

    assert until(lambda: descent(refund_block.header.height))
    of_the_lost_branch = descent(refund_block.header.height)
    london.fork()
    london.be_adopted(1)
    lies, false_descents = [], []

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            lie = 200, {"proof": lies[-1].hex()}
            status, answer = lie if self.path.endswith("/proof") else http(net.url + self.path)
            if false_descents and "descending_from" in self.path:
                answer["descent"] = false_descents[-1]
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

    true = descent(decode(OutcomeProof, kept[0][1]).receipts[-1].signed_header.header.height)
    checkpoint = decode(SignedHeader, bytes.fromhex(true["headers"][-1]))
    child = replace(checkpoint.header, parent=refund_block.header.digest())
    lies.append(lost[0][1])
    for false in (
        of_the_lost_branch,
        true,
        *(
            {**true, "headers": [encode(it).hex() for it in (refund_block, last)]}
            for last in (checkpoint, replace(checkpoint, header=child))
        ),
    ):
        false_descents.append(false)
        try:
            told.append(victim.proof(lost[0][0]).verify(honest.genesis).outcome)
        except VerifyError as error:
            print(repr(error))
            told.append("refused")
    is_right = told == [REFUNDED, REFUSED, "OtherEra", "OtherEra", *["refused"] * 4]
    verdict(is_right, f"for two kept and two lost receipts, and four false descents: {told}")
