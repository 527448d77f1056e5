# test: a_claim_that_was_paid_after_a_backup_is_paid_once_across_two_restores
#   bug: ops-8, uops-1, uops-3, yops-1, yops-2, yops-3
"""London's backup lacks a newcomer, two new accounts, and what they were paid and have spent.

One account gets a refund's claim, and the other a payment from the newcomer. Another refund is in
flight at the backup. London is given that backup twice. It refuses it each time, goes on from its
newest, and pays nothing again.
"""

from fixture import NAMES, Disks, Network, expect, main, need, until

LANE = "frankfurt/london"


def order(net, ledger, *words, check=True):
    keys = "--key", net.key(ledger, 0), "--key", net.key(ledger, 1)
    return net.run("limits", *words, *keys, check=check)


def claims(net):
    return net.json("limits", "claims", LANE)["claims"]


def open_account(net):
    key = net.json("keys", "show", "owner.key")["public_key"]
    number = str(net.json("keys", "open", key, "--from", "london/0")["account"]).rpartition("/")[2]
    return f"london/{number}"


def join_new_york(net):
    net.run("ledger", "candidate", "new-york", "--accounts", 20)
    net.run("committee", "propose", "next.toml", "--add-ledger", "new-york.ledger")
    net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
    until("the join", lambda: net.json("committee", "show", check=False).get("settled"))
    net.await_ready()
    for ledger, sources in (0, ["--from", 2]), (1, ["--from", 2]), (2, ["--from-all"]):
        order(net, ledger, "open", NAMES[ledger], *sources, "--cap", "EUR=50000")


def pay(net, source, to, amount, *flags):
    """Repeats a payment that its source refuses, as it does until it has learnt of a new cap."""
    words = "send", "transfer", "--from", source, "--to", to, "--amount", amount, "--wait", *flags
    said = until(
        "a payment", lambda: "no effect" not in (it := net.run(*words, check=False)).text and it
    )
    need(said.code == 0, said.text)


def check():
    net = Network.local("reference,reference", replicas=1)
    opening = net.balance("london/1")
    net.run("keys", "new", "owner.key")
    pay(net, "frankfurt/0", "london/0", 1000)
    order(net, 0, "pause", LANE)
    net.pay("london/1", "frankfurt/nobody", 500)
    net.run("backup", "monday", "--ledger", "london")
    net.pay("london/2", "frankfurt/nobody", 70)
    order(net, 0, "set", LANE, "--cap", 0)
    order(net, 0, "resume", LANE)
    until("two claims", lambda: len(claims(net)) == 2)
    first = open_account(net)
    order(net, 0, "pay-out", LANE, "--claim", 0, "--to", first.removeprefix("london/"))
    order(net, 0, "set", LANE, "--cap", 1_000_000)
    join_new_york(net)
    pay(net, "frankfurt/3", "new-york/3", 300)
    pay(net, "new-york/3", second := open_account(net), 300)
    pay(net, first, "new-york/4", 499, "--key", "owner.key")
    pay(net, second, "frankfurt/4", 300, "--key", "owner.key")

    expected = {first: 1, second: 0, "new-york/3": 0, "new-york/4": 499}
    gains = {"london/1": -500, "london/2": -70, "frankfurt/3": -300, "frankfurt/4": 300}
    expected |= {account: opening + gain for account, gain in gains.items()}
    for paid in [0], [0, 1]:
        with Disks(net.root, 0).refusing("monday"):
            done = order(net, 0, "pay-out", LANE, "--claim", 0, "--timeout", 2, check=False)
            expect(done.code != 0, f"the old backup paid a claim: {done.text}")
        for claim in paid:
            done = order(net, 0, "pay-out", LANE, "--claim", claim, check=False)
            expect(done.code != 0, f"claim {claim} was paid twice: {done.text}")
        expect(len(claims(net)) == 2 - len(paid), f"the claims are {claims(net)}")
        for other in NAMES[1:]:
            pay(net, "london/9", f"{other}/9", 1)
            pay(net, f"{other}/9", "london/9", 1)
        balances = {it: net.balance(it) for it in expected}
        expect(balances == expected, f"the balances are {balances}, and not {expected}")
        if paid == [0]:
            order(net, 0, "pay-out", LANE, "--claim", 1)
            expected["london/2"] = opening
    expect(open_account(net) not in (first, second), "an account was given out twice")
    until("the positions to agree", lambda: net.run("positions", check=False).code == 0)


main(check)
