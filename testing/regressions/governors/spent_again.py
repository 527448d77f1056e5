# test: a_restored_account_spends_nothing_twice_while_a_ledger_is_silent
#   bug: governors-53
"""governors-53: while one other ledger does not answer, a restored ledger's account spends again what it had paid to that ledger.

--control: frankfurt answers."""

from ops import CONTROL, http, main, need, say, time, until


def open_account(net, name):
    """Opens an account on london for a new key. The faucet gives it 10,000.00."""
    key = net.json("keys", "new", f"{name}.key")["public_key"]
    answer = need(until(lambda: (it := http(f"{net.url}/v1/faucet/accounts", {"ledger": 0, "key": key}))[0] == 200 and it[1], 30), "an account")
    return f"london/{answer['account']}"


def play(net):
    net.start(ledgers=3)
    carol = open_account(net, "carol")
    total = lambda: net.money(carol) + net.money("frankfurt/50") + net.money("new-york/50")
    spend = lambda payee: net.show("send", "transfer", "--from", carol, "--key", "carol.key", "--to", payee, "--amount", 10000, "--wait", "--timeout", 10)
    opening = total()
    net.backup(0, "backup")
    need(spend("frankfurt/50").returncode == 0, "the payment"), time.sleep(2)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0)
    CONTROL or net.run("nodes", "stop", "ledger/1/0..3")
    for it in (0, 1):
        net.run("recovery", "reconcile", "plan.toml", "--timeout", 5, "--key", net.key(0, it), check=False)
    net.adopt("plan.toml", 2, "london")
    spend("new-york/50")
    for it in (0, 1):
        net.run("recovery", "reconcile", "plan.toml", "--without", "frankfurt", "--key", net.key(0, it))
    need(net.pays("london", "new-york"), "a payment after the governors went on without frankfurt")
    CONTROL or net.run("nodes", "start", "ledger/1/0..3")
    need(until(lambda: "wait:" not in net.reconcile("plan.toml", 0, run=net.show).stdout, 60), "the second reconciliation")
    net.adopt("plan.toml", 1, "london")
    need(net.pays("london", "frankfurt") and net.pays("london", "new-york"), "the lanes")
    net.show("positions"), net.show("balance", carol), net.show("limits", "claims", "frankfurt/london")
    return [f"a restored account spent its balance twice: the ledgers hold {total() - opening} too much, and nothing lists it"] * (total() != opening)


main(play)
