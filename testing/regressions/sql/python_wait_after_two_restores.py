# test: python_tells_a_databases_kept_receipt_from_a_lost_one_after_two_restores
#   bug: api-18
"""A database is restored twice, and only the second restore loses a receipt's block.

Python's `wait` must take the receipt that both have kept, also once the agent has forgotten its
idle headers. It must not take the lost one, which a gateway replays, with or without the headers
that prove that the first restore kept it.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from uuid import uuid4

import httpx
from common import Bank, Server, need, one, sql, try_pay, until, verdict
from tidewater import Client, VerifyError, reported_genesis

STEP = "select step from tidewater_private.last_step"
SNAPSHOT = "select coalesce(max(position), 0) from tidewater_private.records where log = 1"
START_OF = "/v1/ledgers/0/header?start_of="
lies = {}


class Liar(BaseHTTPRequestHandler):
    def do_GET(self):
        lie = next((it for path, it in lies.items() if self.path.startswith(path)), None)
        answer = lie or httpx.get(url + self.path, timeout=60)
        self.send_response(answer.status_code)
        self.end_headers()
        self.wfile.write(json.dumps(answer.json()).encode())

    def log_message(self, *_):
        pass


def get(path):
    def ask():
        answer = httpx.get(url + path, timeout=60)
        return answer if answer.is_success else None

    return need(until(ask, 60), path)


def pay_and_back_up(name):
    order = "--from", "frankfurt/0", "--to", "london/7", "--amount", "5", "--wait"
    message = net.json("send", "transfer", *order)["message"]
    backup = Server(net, name, london.port)
    backup.copy_of(london.root)
    return message, backup


def restore(backup, plan):
    backup.start()
    net.await_loss()
    net.run("recovery", "propose", plan)
    net.govern(0, "order", plan)
    net.govern(0, "reconcile", plan)
    net.govern(1, "adopt", plan, "--from", "london")


def make_steps():
    """Makes sends that are returned, and gives the step of the newest snapshot."""
    for _ in range(100):
        try_pay(london, str(uuid4()), "frankfurt", "7", 10**22)
        time.sleep(0.01)
    return one(london.owner, SNAPSHOT)


def wait(message):
    try:
        return Client(f"http://127.0.0.1:{liar.server_port}", genesis).wait(message).refused
    except VerifyError as error:
        return error.reason


with Bank("postgres,reference", checkpoint_ms=20) as net:
    london, url = net.db[0], net.info["http"]
    genesis = reported_genesis(url)
    kept, monday = pay_and_back_up("monday")
    lost, tuesday = pay_and_back_up("tuesday")
    receipt = f"/v1/messages/{lost}/receipt"
    lies[receipt] = get(receipt)
    pay_and_back_up("wednesday")

    net.run("nodes", "stop", "database/0")
    restore(tuesday, "first.toml")
    first_start = get(START_OF + "1")
    tuesday.crash()
    restore(monday, "second.toml")

    # After a snapshot and a restart, an agent has only the headers that it has stored.
    sql(london.owner, "select ledger.deposit('{0}', 'EUR', 1e27)")
    restored = one(london.owner, STEP)
    need(until(lambda: make_steps() > restored, 300), "the agent took no snapshot")
    net.run("nodes", "stop", "ledger/0/0")
    net.run("nodes", "start", "ledger/0/0")

    liar = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    threading.Thread(target=liar.serve_forever, daemon=True).start()
    told = [wait(kept), wait(lost)]
    lies[START_OF] = first_start
    told.append(wait(lost))
    verdict(
        told == [None, "OtherEra", "OtherEra"], f"for a kept and a lost block, `wait` gave {told}"
    )
