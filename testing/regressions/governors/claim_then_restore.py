# test: a_lost_payment_that_was_held_as_a_claim_is_debited
#   bug: governors-54
"""governors-54: london is restored, and holds a payment as a claim, which it pays. Then frankfurt is restored, and takes that payment for refused.

--control: frankfurt's backup is made after london's restore."""

from ops import CONTROL, http, main, need, time, until


def runbook(net, ledger, plan="plan.toml", meanwhile=lambda: None):
    """Restores a ledger of two, and follows steps 1 to 4 of docs/operating/after-a-restore.md."""
    net.restore(ledger, f"backup-{ledger}")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", plan), net.order(plan, ledger)
    meanwhile()
    net.run("recovery", "reconcile", plan, "--key", net.key(ledger, 0))
    said = net.show("recovery", "reconcile", plan, "--key", net.key(ledger, 1)).stdout
    net.adopt(plan, 1 - ledger, net.names[ledger])
    return said


def pay(net, payer, payee, amount, *flags):
    return net.run("send", "transfer", "--from", payer, "--to", payee, "--amount", amount, "--wait", *flags, check="nobody" not in payee)


def open_account(net, name):
    """Opens an account on london for a new key. The faucet gives it 10,000.00."""
    key = net.json("keys", "new", f"{name}.key")["public_key"]
    answer = need(until(lambda: (it := http(f"{net.url}/v1/faucet/accounts", {"ledger": 0, "key": key}))[0] == 200 and it[1], 30), "an account")
    return f"london/{answer['account']}"


def play(net):
    net.start()
    total = lambda: net.money("london/50") + net.money("frankfurt/50")
    opening = total()
    net.backup(0, "backup-0"), CONTROL or net.backup(1, "backup-1")
    pay(net, "frankfurt/50", open_account(net, "carol"), 70)
    need(net.pays("frankfurt", "london"), "a payment"), time.sleep(2)
    runbook(net, 0, "first.toml")
    need(net.pays("frankfurt", "london"), "a payment")
    claim = next(it["claim"] for it in net.json("limits", "claims", "frankfurt/london")["claims"] if it["amount"] == "70.00")
    net.run("limits", "pay-out", "frankfurt/london", "--claim", claim, "--to", 50, *net.governors(0))
    need(total() == opening, "the first restore")
    CONTROL and net.backup(1, "backup-1")
    need(net.pays("frankfurt", "london"), "a payment"), time.sleep(2)
    runbook(net, 1, "second.toml"), net.adopt("first.toml", 1, "london")
    need(net.pays("london", "frankfurt") and net.pays("frankfurt", "london"), "the lanes after the second restore")
    net.show("positions")
    return [f"a payment that was held and paid out was listed as refused, and its sender keeps {total() - opening}"] * (total() != opening)


main(play)
