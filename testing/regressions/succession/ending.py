"""A reference ledger's end, and the file of its successor."""

import json

from fixture import NAMES, need, within
from steps import change_committee, governors, printed_orders
from tidewater import Order
from tidewater.transaction import Send


def succeed(net, ledger, copy, peers):
    """Follows succession.md until the file is written. Returns that, and what the command said."""
    words = "ledger", "succeed", NAMES[ledger], "--as", "madrid", "--copy", copy

    def is_written():
        done = net.run(*words, check=False)
        need(done.code in (0, 3), done.text)
        for peer in peers if done.code else []:
            for order in printed_orders(done.stdout, f"{NAMES[ledger]}/{NAMES[peer]}"):
                net.run(*order, *governors(net, peer))
        if not (net.root / "gone.toml").exists():
            change_committee(net, "gone.toml", "--gone", NAMES[ledger])
        return done.code == 0 and done.text

    said = need(within(300, is_written), "the successor's file")
    return json.loads((net.root / "madrid.succession/opening.json").read_text()), said


def cents(file, account):
    """What an account of the successor opens with."""
    return next(it["balances"]["EUR"] for it in file["accounts"] if it["address"] == str(account))


def flood(net, source, destination, payload, orders, times):
    """Account 39 sends other people's traffic, `orders` messages in each transaction."""
    batch = Send((Order(destination, b"39", None, payload),) * orders)
    with net.client(patience_s=120) as client:
        for _ in range(times):
            client.execute(net.account(source, 39), batch)
