# test: the_debt_of_a_lost_account_is_shown_until_it_is_repaid
"""governors-72: an account that was opened after the backup is paid by frankfurt, and pays the value back.
After the restore `balance` must show the lost account's debt, until the pay-out of its claim has taken that."""

from ops import main, need, until


def play(net):
    net.start()
    total = lambda: sum(map(net.money, ["london/2", "frankfurt/1"]))
    opening = total()
    net.backup(0, "backup")
    key = net.json("keys", "new", "carol.key")["public_key"]
    carol = "london/" + str(net.json("keys", "open", key, "--from", "london/0")["account"]).split("/")[-1]
    net.run("send", "transfer", "--from", "frankfurt/1", "--to", carol, "--amount", 900, "--wait")
    net.run("send", "transfer", "--from", carol, "--key", "carol.key", "--to", "frankfurt/1", "--amount", 900, "--wait")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), net.reconcile("plan.toml", 0)
    net.adopt("plan.toml", 1, "london")
    answer = lambda: need(until(lambda: "there is no account" in (said := net.show("balance", carol).stderr) and said, 120), "`balance`")
    if "owes 900.00 EUR" not in answer():
        return ["no command shows the lost account's debt"]

    claims = need(until(lambda: net.json("limits", "claims", "frankfurt/london", check=False).get("claims"), 120), "the claim")
    net.run("limits", "pay-out", "frankfurt/london", "--claim", claims[0]["claim"], "--to", 2, *net.governors(0))
    return ["the debt was not repaid"] * ("owes" in answer() or total() != opening)


main(play)
