# test: an_order_debits_a_payment_whose_number_another_lost_era_used
#   bug: governors-75
"""`limits debit` reports an order in effect, and debits nobody, if another lost era used the payment's number.

london pays, is restored, and pays again in era 1. frankfurt is restored to before both, and gets them back as claims and from the lane.
london is then restored from its old backup once more. journal/bugs/bug-governors-50.md says that `limits debit` takes the payments of era 0.

--control: era 1 makes no payment."""

from ops import CONTROL, main, need, say, time, until


def runbook(net, ledger, plan):
    net.restore(ledger, f"backup-{ledger}")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", plan), net.order(plan, ledger)
    said = [net.json("recovery", "reconcile", plan, "--key", net.key(ledger, it)) for it in (0, 1)]
    net.adopt(plan, 1 - ledger, net.names[ledger])
    return said[-1]["lanes"][0]["report"]


def play(net):
    net.start()
    total = lambda: net.money("london/1") + net.money("frankfurt/1")
    pay = lambda amount: net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", amount, "--wait")["message"]
    opening = total()
    net.backup(0, "backup-0"), net.backup(1, "backup-1")
    first = [pay(70) for _ in range(20)]
    runbook(net, 0, "first.toml")
    second = [] if CONTROL else [pay(5) for _ in range(12)]
    say("era 0:", first[0], "to", first[-1], "era 1:", second[:1], "to", second[-1:])
    need(net.pays("frankfurt", "london"), "a payment"), time.sleep(2)
    runbook(net, 1, "second.toml"), net.adopt("second.toml", 1, "london")
    need(net.pays("frankfurt", "london"), "the lanes")
    for it in net.json("limits", "claims", "london/frankfurt")["claims"]:
        net.run("limits", "pay-out", "london/frankfurt", "--claim", it["claim"], *net.governors(1))
    need(until(lambda: total() == opening, 20), "the second restore")
    report = runbook(net, 0, "third.toml")
    if report["is_complete"] or not report.get("claimed"):
        return ["`reconcile` does not list the payments that frankfurt has made claims"]
    net.adopt("third.toml", 0, "frankfurt")
    need(net.pays("frankfurt", "london"), "the lanes")
    say("too much before the order:", total() - opening)
    net.show("recovery", "statement", "london/frankfurt", "statement")
    if (net.root / "statement").read_text() != report["claimed"]:
        return ["the exported statement is not that of the claims"]
    need(net.show("limits", "debit", "london/frankfurt", "--statement", "statement", *net.governors(0)).returncode == 0, "the order")
    time.sleep(2), net.show("positions")
    need(net.json("recovery", "statement", "london/frankfurt", "again")["payments"] == 0, "the debited payments are exported again")
    return [f"`limits debit` took effect for all 20 payments, and the ledgers still hold {total() - opening} too much"] * (total() != opening)


main(play)
