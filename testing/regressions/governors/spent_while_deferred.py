# test: a_payment_that_may_be_spent_on_a_deferred_lane_is_not_refunded
#   bug: governors-76
"""governors-72, what remains: as spent_by_a_lost_account.py, but new-york is down during the runbook, and is deferred.
The runbook refunds frankfurt's sender, and can take the debit from nobody.

--control: new-york is up."""

from ops import CONTROL, main, need, say, time, until


def play(net):
    net.start(ledgers=3)
    total = lambda: sum(map(net.money, ["frankfurt/1", "new-york/1", "london/1"]))
    opening = total()
    net.backup(0, "backup")
    key = net.json("keys", "new", "carol.key")["public_key"]
    carol = "london/" + str(net.json("keys", "open", key, "--from", "london/0")["account"]).split("/")[-1]
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    net.run("send", "transfer", "--from", "london/99", "--to", "frankfurt/99", "--amount", "0.01")  # Outcomes wait behind this.
    paid = net.json("send", "transfer", "--from", "frankfurt/1", "--to", carol, "--amount", 900, "--wait")
    net.run("send", "transfer", "--from", carol, "--key", "carol.key", "--to", "new-york/1", "--amount", 900, "--wait")
    time.sleep(3)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), CONTROL or net.run("nodes", "stop", "ledger/2/0..3")
    for it in () if CONTROL else (0, 1):
        net.show("recovery", "reconcile", "plan.toml", "--without", "new-york", "--key", net.key(0, it))
    net.reconcile("plan.toml", 0, run=lambda *args: net.show(*args, "--timeout", 5))
    net.adopt("plan.toml", 1, "london")
    net.run("limits", "resume", "london/frankfurt", *net.governors(1))
    need(net.pays("frankfurt", "london") and net.pays("london", "frankfurt"), "the lanes"), time.sleep(2)
    net.run("nodes", "start", "ledger/2/0..3"), need(net.pays("new-york", "frankfurt", 40), "new-york")
    net.reconcile("plan.toml", 0, run=net.show), net.adopt("plan.toml", 2, "london"), net.show("balance", carol)
    for it in net.json("limits", "claims", "frankfurt/london")["claims"]:
        net.run("limits", "pay-out", "frankfurt/london", "--claim", it["claim"], "--to", 1, *net.governors(0))
    say("before the restore:", paid["stage"], paid["receipt"])
    net.show("status", paid["message"]), net.show("positions")
    return [f"a delivered payment was refunded after its value had been spent: the ledgers hold {total() - opening} too much, and nothing lists it"] * (total() != opening)


main(play)
