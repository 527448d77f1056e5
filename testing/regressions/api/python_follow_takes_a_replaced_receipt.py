# test: python_follow_takes_no_receipt_that_an_adoption_has_replaced
#   bug: api-18
"""A lying gateway gives Python's `follow` the old receipt of a number that an adoption reopened.

The message that has the number now is thus left out. A fork's recovery reopens it here, as one from
a forgery would. --control: the gateway is honest, the fork keeps the payment, and london is down.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from common import CONTROL, Net, http, json, verdict
from fixture import Disks
from tidewater import Client, Problem, reported_genesis

with Net() as net:
    net.open(2)
    london = Disks(net.root, 0)
    genesis = reported_genesis(net.url)
    if not CONTROL:
        london.snapshot()
    paid = net.pay("london/1", "frankfurt/1")["message"]
    status, receipt = http(f"{net.url}/v1/messages/{paid}/receipt?wait_ms=30000")
    assert status == 200, receipt
    if CONTROL:
        london.snapshot()
        net.pay("london/1", "frankfurt/1")
    london.fork()
    london.be_adopted(1)
    net.pay("london/1", "frankfurt/1")
    if CONTROL:
        net.run("nodes", "stop", "ledger/0/0..3")

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            if "/receipts" in self.path:
                status, text = 200, f"event: receipt\ndata: {json.dumps(receipt)}\n\n"
            elif "/receipt" in self.path:
                status, text = 200, json.dumps(receipt)
            else:
                status, answer = http(net.url + self.path)
                text = json.dumps(answer)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(text.encode())

        def log_message(self, *_):
            pass

    liar = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    threading.Thread(target=liar.serve_forever, daemon=True).start()
    url = net.url if CONTROL else f"http://127.0.0.1:{liar.server_port}"
    try:
        told = str(next(Client(url, genesis, patience_s=30).follow(0, 1)).message)
    except Problem as problem:
        # An honest gateway gives just such a receipt for a number that was passed over.
        assert problem.kind == "recovered" and "reopened" in str(problem), problem
        told = problem.kind
    if not CONTROL:
        try:
            Client(url, genesis, patience_s=30).wait(paid)
            verdict(False, "`wait` gave an id a replaced receipt")
        except Problem as problem:
            assert problem.kind == "recovered", problem
    is_old = told == paid
    verdict(is_old == CONTROL, f"`follow` gave {'no kept' if CONTROL else 'a replaced'} receipt")
