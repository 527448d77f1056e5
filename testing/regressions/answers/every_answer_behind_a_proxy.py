# test: every_answer::is_true_behind_a_proxy
#   arguments: bare
# test: every_answer::is_true_behind_a_cache
#   arguments: cache
#   bug: private-ledger-behind-a-proxy
"""The questions of oracle.py, through a real nginx, on a private network that has archives.

The same addresses are asked as the truth changes, so an answer that a cache has kept is untrue.
"""

import sys

from fixture import Bug, expect, main, until
from oracle import Oracle
from proxies import CACHE, fetch, nginx

from lib import Net, free_ports  # isort: skip


def start(net):
    nodes = ["ledger/0..1/0", "validator/0..3", "relayer/0", "archive/0..1"]
    (net.root / "topology.toml").write_text(
        "single_copy = true\naccounts = 80\n[[host]]\nname = 'local'\naddress = '127.0.0.1'\n"
        f"first_port = {free_ports(20)}\nnodes = {nodes}\n"
    )
    net.run("init", "topology.toml", "--dir", ".tidewater")
    net.start()
    net.url = nginx(net.url, CACHE if sys.argv[1] == "cache" else "")


def expect_statement(net, oracle):
    """Each complete statement of the payer has all of its payments so far."""
    sent = [it["message"] for it in oracle.payments if it["lane"] == (0, 1)]
    path = "/v1/ledgers/london/statement"
    page = until(
        "a statement", lambda: (it := net.get(f"{path}?account=1")[1]).get("complete") and it
    )
    listed = [it["message"] for it in page["items"] if it["message"].startswith("0/")]
    expect(listed == sent, f"a complete statement has {listed}, and not {sent}")
    file = until(
        "a file", lambda: (it := fetch(net.url, f"{path}.csv?account=1"))[0] == 200 and it
    )[2]
    expect(file.count('"london/frankfurt/') == len(sent), f"of {sent}, the file has {file}")


def play(net):
    start(net)
    oracle = Oracle(net)
    for fate in "applied", "refunded", "notice":
        # This payment's own addresses are asked before it exists.
        for route in "", "/receipt", "/proof":
            net.get(f"/v1/messages/0/1/{len(oracle.payments)}{route}")
        oracle.pay(fate)
        oracle.ask(f"after a payment that was {fate}", must_tell=True)
        expect_statement(net, oracle)
    net.run("limits", "pause", "1/0", *net.governors(0))
    oracle.truth[(1, 0), "paused"] = [True]
    oracle.pay("waiting", 1, 0)
    oracle.ask("with a paused lane", must_tell=True)


def check():
    with Net() as net:
        try:
            play(net)
        except SystemExit as end:
            raise (Bug if end.code == 1 else RuntimeError)("see the oracle's words above") from end


main(check)
