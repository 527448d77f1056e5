# test: a_plan_that_no_ledger_took_voids_no_proof
#   bug: governors-57
"""A plan that was trusted, and refused because a ledger had joined meanwhile, voids no proof once the next plan has that ledger.

--control: the refused plan is never trusted."""
from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    keys, change = [net.vote_key(it) for it in (0, 1, 2, 4)], ["--remove", "validator/3", "--add", "validator-4.member"]
    net.run("committee", "candidate", "validator/4")
    net.run("recovery", "propose", "stale.toml", *change)
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--add-ledger", "madrid.ledger")
    need(until(lambda: any(it["name"] == "madrid" and it["live"] for it in net.json("lanes", check=False).get("ledgers", []))), "the join")
    need(net.settled(), "the join did not settle")
    net.run("limits", "resume", "madrid/frankfurt", *net.governors(1))
    notice = ["send", "notice", "--from", "madrid/1", "--to", "frankfurt/1", "--text", "x", "--wait", "--timeout", 20]
    net.run(*notice)
    net.run("proof", "madrid/frankfurt/0", "--out", "one.proof")
    need(net.show("verify", "one.proof").returncode == 0, "the first proof")
    if not CONTROL:
        need(net.show("recovery", "trust", "stale.toml", "--key", *keys).returncode != 0, "the stale plan was trusted unasked")
        net.run("recovery", "trust", "stale.toml", "--override", "--key", *keys)
        need(net.show("recovery", "order", "stale.toml", "--key", net.key(0, 0), "--override").returncode != 0, "london took the plan")
    net.run("recovery", "propose", "plan.toml", *(change if CONTROL else []), "--entries-of", "london", "--override")
    net.run("recovery", "trust", "plan.toml", "--key", *keys)
    overriding = lambda *args: net.run(*args, "--override")
    for ledger in range(3):
        net.order("plan.toml", ledger, overriding)
    need(until(lambda: all(it["unadopted_era"] for it in net.json("lanes")["lanes"])), "the eras did not begin")
    for ledger in range(3):
        net.adopt("plan.toml", ledger, "london", "frankfurt", "madrid", run=overriding)
    need(net.settled() and net.pays("london", "frankfurt", 120), "the recovery")
    saved, fresh = net.show("verify", "one.proof"), net.show("proof", "madrid/frankfurt/0", "--out", "two.proof")
    bugs = ["after a finished recovery that keeps madrid, a true proof about madrid is refused"] * (saved.returncode != 0)
    return bugs + ["no new proof about madrid can be made"] * (fresh.returncode != 0)


main(play)
