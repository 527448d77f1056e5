# test: a_payment_that_a_lost_account_has_spent_is_not_refunded
#   bug: governors-72
"""governors-72: an account that was opened after the backup is paid by frankfurt, and pays the value on to new-york. frankfurt has not learnt the outcome when london is restored.
The runbook refunds frankfurt's sender, and can take the debit from nobody.

--control: frankfurt has learnt the outcome."""

from ops import CONTROL, main, need, say, time, until


def play(net):
    net.start(ledgers=3)
    total = lambda: sum(map(net.money, ["frankfurt/1", "new-york/1", "london/1"]))
    opening = total()
    net.backup(0, "backup")
    key = net.json("keys", "new", "carol.key")["public_key"]
    carol = "london/" + str(net.json("keys", "open", key, "--from", "london/0")["account"]).split("/")[-1]
    CONTROL or net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    CONTROL or net.run("send", "transfer", "--from", "london/99", "--to", "frankfurt/99", "--amount", "0.01")  # Outcomes wait behind this.
    paid = net.json("send", "transfer", "--from", "frankfurt/1", "--to", carol, "--amount", 900, "--wait")
    net.run("send", "transfer", "--from", carol, "--key", "carol.key", "--to", "new-york/1", "--amount", 900, "--wait")
    time.sleep(3)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), net.reconcile("plan.toml", 0, run=net.show)
    net.adopt("plan.toml", 1, "london"), net.adopt("plan.toml", 2, "london")
    net.run("limits", "resume", "london/frankfurt", *net.governors(1))
    need(net.pays("frankfurt", "london") and net.pays("london", "frankfurt"), "the lanes"), time.sleep(2)
    for it in net.json("limits", "claims", "frankfurt/london")["claims"]:
        net.run("limits", "pay-out", "frankfurt/london", "--claim", it["claim"], "--to", 1, *net.governors(0))
    say("before the restore:", paid["stage"], paid["receipt"])
    net.show("status", paid["message"]), net.show("positions")
    return [f"a delivered payment was refunded after its value had been spent: the ledgers hold {total() - opening} too much, and nothing lists it"] * (total() != opening)


main(play)
