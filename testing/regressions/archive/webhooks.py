# test: a_webhook_gets_every_credit_in_order_though_its_receiver_fails_and_its_archive_is_killed
"""The receiver is down, then refuses, redirects and stalls. Standard Webhooks' library verifies."""

import base64
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from fixture import Network, expect, free_port, main, until, within
from standardwebhooks import Webhook
from statements import await_outcome, statement

SECRET = f"whsec_{base64.b64encode(os.urandom(32)).decode()}"
attempts, taken = [], {"/all": [], "/one": [], "/later": []}
is_stalled, may_go_on = threading.Event(), threading.Event()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        event = Webhook(SECRET).verify(body, dict(self.headers))
        attempts.append(self.path)
        turn = attempts.count(self.path) if self.path == "/all" else 0
        if turn == 6:
            is_stalled.set()
            may_go_on.wait()
        status = {2: 500, 4: 307}.get(turn, 204)
        if status == 204:
            taken[self.path].append((self.headers["webhook-id"], event))
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()

    def log_message(self, *_):
        pass


def credits(path):
    """What a receiver has booked, which ignores an id that it knows."""
    bodies = [it["data"]["body"] for it in dict(taken[path]).values() if it["type"] == "credit"]
    return [(it["kind"], it["to"], it["amount"]) for it in bodies]


def configure(net, port):
    secret, config = net.host / "keys/hook.secret", net.config("archive/1")
    secret.write_text(f"{SECRET}\n")
    table = f"[[webhook]]\nsecret = 'keys/hook.secret'\nurl = 'http://127.0.0.1:{port}"
    tables = f"{table}/all'\nname = 'all'\n{table}/one'\nname = 'one'\naccount = '3'\n"
    net.stop("archive/1")
    config.write_text(config.read_text() + tables)
    secret.chmod(0o644)
    said = net.run("archive", "--config", config, check=False).text
    expect("chmod 600" in said, f"a secret that all can read gives: {said}")
    secret.chmod(0o600)
    net.start("archive/1")


def check_start(net, port):
    """A new name begins at a cursor, unless that is another store's."""
    cursor = until("a cursor", lambda: statement(net, "frankfurt").get("next"))
    config = net.config("archive/1")
    table = f"[[webhook]]\nsecret = 'keys/hook.secret'\nurl = 'http://127.0.0.1:{port}/later'"
    text = f"{config.read_text()}{table}\nname = 'later'\n"
    net.stop("archive/1")
    config.write_text(f"{text}after = '1.5000.1'\n")
    said = net.run("archive", "--config", config, check=False).text
    expect("another store's cursor" in said, f"a stale cursor gives: {said}")
    config.write_text(f"{text}after = '{cursor}'\n")
    net.start("archive/1")
    net.pay("london/1", "frankfurt/2", 9)
    found = until("a later credit", lambda: credits("/later"))
    expect(found == [("transfer", "2", "9.00")], f"after the cursor it has {found}")


def check():
    net, port = Network.local("reference,reference", "--archives=true", replicas=1), free_port()
    configure(net, port)
    wanted = []
    for amount in range(1, 7):
        net.pay("london/1", f"frankfurt/{2 + amount % 2}", amount)
        wanted.append(("transfer", str(2 + amount % 2), f"{amount}.00"))
    # Neither a refused transfer, a notice nor a debit is a credit. A refund is.
    net.pay("london/1", "frankfurt/nobody", 50)
    net.run("send", "notice", "--to", "frankfurt/3", "--text", "no money", "--wait")
    net.pay("frankfurt/3", "london/nobody", 70, "--reference", "back")
    await_outcome(net, "frankfurt", "back", "refunded")
    wanted.append(("refund", "3", "70.00"))
    until("a failed attempt", lambda: "has not taken an event" in net.log("archive/1"))

    server = ThreadingHTTPServer(("127.0.0.1", port), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    expect(is_stalled.wait(120), f"the attempts ended after {attempts}")
    of_one = [it for it in wanted if it[1] == "3"]
    expect(within(120, lambda: credits("/one") == of_one), f"it has only {credits('/one')}")
    net.stop("archive/1")
    may_go_on.set()
    until("the stalled event", lambda: len(taken["/all"]) >= 4)
    net.start("archive/1")
    net.pay("london/1", "frankfurt/2", 8)
    wanted.append(("transfer", "2", "8.00"))

    expect(within(120, lambda: credits("/all") == wanted), f"it has {credits('/all')}")
    ids = [it for it, _ in taken["/all"]]
    expect(ids.count(ids[3]) > 1, "an event that got no answer was not repeated")
    expect(ids.count(ids[0]) == 1, "the cursor was lost with the process")
    expect("/elsewhere" not in attempts, "a redirect was followed")
    check_start(net, port)


main(check)
