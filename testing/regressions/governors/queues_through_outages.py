# soak: full_queues_lose_nothing_in_an_outage
"""P60, P124, P131 and P132: lanes fill a share of disk, or a window that always binds, during an
outage under recorded load. Their sources crash meanwhile, and the destination again in the drain.

tokyo is a database. It is a source while frankfurt is out, and then the destination that is out.
Usage: queues_through_outages.py [queue | window], which is the bound on tokyo's lane."""

import contextlib
import json
import os
import signal
import sys

import psycopg
from load import Gateway, Load, tagged, u
from nacl.signing import SigningKey
from ops import main, need, say, time, until

MIB, NOTICE = 1 << 20, 100_000
BOUNDS = {0: "queue", 2: "window", 3: [*sys.argv, "queue"][1]}
# With this budget a window's base is 4 MiB into a reference ledger, and 1 MiB into a database.
BUDGET = ["--bytes-per-s", MIB // 4, "--fuel-per-s", 1_000_000]
NOTICES = """select count(id) from ledger.pay_many(array(
    select tidewater.request(n::text, '0', 'frankfurt', '50', null, null, repeat('x', 100000))
    from generate_series(1, 70) n))"""


def play(net):
    net.start("--kinds", "reference,reference,reference,postgres", ledgers=4)
    server = json.loads((net.host / "data/database-3/server.json").read_text())
    bugs, gateway, nonces = [], Gateway(net), {}

    def one(query):
        url = f"postgresql://ledger_app:{server['passwords'][3]}@{server['address']}/ledger"
        with psycopg.connect(url) as link:
            return link.execute(query).fetchone()[0]

    def sends(status):
        return one(f"select count(*) from tidewater.sends where status = '{status}'")

    def kill(*prefixes):
        for it in net.json("nodes")["nodes"]:
            if it["pid"] and it["name"].startswith(prefixes):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(it["pid"], signal.SIGKILL)

    def bound(source, to):
        lane = f"{source}/{to}"
        if BOUNDS[source] == "queue":
            net.run("limits", "queue", lane, "--bytes", MIB, *net.governors(source))
        else:
            net.run("limits", "budget", lane, *BUDGET, *net.governors(to))
            net.run("limits", "window", lane, "--always-binds", "true", *net.governors(to))

    def notify(source, to):
        """Offers a large notice until it is accepted, or told to wait for its destination."""
        account, nonce = 50 + to, nonces.setdefault((source, to), 0)
        owner = u(2, source) + u(8, account)
        key = SigningKey(tagged("tidewater/faucet/account", load.faucet + owner))
        order = u(2, to) + b"\2" + b"50" + b"\0\1" + u(4, NOTICE) + b"x" * NOTICE
        body = owner + u(8, nonce) + bytes(key.verify_key) + b"\0\0" + u(4, 1) + order
        body += key.sign(b"\0" + tagged("tidewater/transaction/2", load.network + body)).signature
        for _ in range(100):
            status, answer = gateway.ask("/v1/transactions", {"transaction": body.hex()})
            if status == 200:
                nonces[source, to] += need(answer["outcome"] == "accepted", answer)
                return True
            need(status in (0, 503), answer)
            if status and f"ledger {to}" in answer["detail"]:
                say(f"{source}/{to} after {nonce} notices: {answer['detail']}")
                return False
            say(status, answer)
            time.sleep(0.5)
        return need(False, "the source gives no answer")

    for source, to in [(0, 1), (2, 1), (3, 1), (0, 3), (2, 3)]:
        bound(source, to)
    load = Load(net, (0, 1, 2), seconds=600)
    for to, nodes in [(1, ["ledger/1/0..3"]), (3, ["ledger/3/0", "database/3"])]:
        net.run("nodes", "stop", *nodes)
        need(to == 3 or one(NOTICES) == 70, "tokyo's notices")
        for source in (0, 2):
            need(not all(notify(source, to) for _ in range(60)), f"{source}/{to} has no bound")
        kill("ledger/0/", "ledger/2/", "ledger/3/", "relayer/")
        if not (net.pays("london", "new-york", 90) and net.pays("new-york", "london", 90)):
            bugs.append("P124: a full lane stopped another")
        bugs += [f"P132: a crash opened {it}/{to}" for it in (0, 2) if notify(it, to)]
        if to == 1:
            say("tokyo has sent", sends("sent"), "and holds", sends("waiting"))
            bugs += ["P124: tokyo passed its bound"] * (sends("waiting") == 0)
        net.run("nodes", "start", *reversed(nodes))
        time.sleep(3)
        kill(f"ledger/{to}/")
        for source in (0, 2):
            if not until(lambda lane=(source, to): notify(*lane), 90):
                bugs.append(f"P60: {source}/{to} did not open again")
        say(f"the lanes to {to} are open")
        bugs += ["P60: tokyo's sends wait"] * (not until(lambda: sends("delivered") == 70, 90))
    bugs += load.check()
    arrived = one("select count(*) from tidewater.received where kind = 'notice'")
    return bugs + ["tokyo lost or repeated a notice"] * (arrived != nonces[0, 3] + nonces[2, 3])


main(play)
