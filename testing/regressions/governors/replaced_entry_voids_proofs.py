# test: a_replaced_entry_voids_no_proof_about_another_ledger
#   bug: governors-59
"""A recovery that replaces one ledger's entry voids no proof about the ledger after it, whose entry it keeps.

--control: the plan replaces no entry."""
from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    net.run("committee", "candidate", "validator/4")
    net.run("ledger", "candidate", "rogue", "--accounts", 100)
    net.change("--add-ledger", "rogue.ledger", name="first.toml")
    need(net.settled(), "the first join")
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--add-ledger", "madrid.ledger")
    need(until(lambda: any(it["name"] == "madrid" and it["live"] for it in net.json("lanes", check=False).get("ledgers", []))), "the join")
    need(net.settled(), "the second join")
    net.run("limits", "resume", "madrid/frankfurt", *net.governors(1))
    net.run("send", "notice", "--from", "madrid/1", "--to", "frankfurt/1", "--text", "x", "--wait")
    net.run("proof", "madrid/frankfurt/0", "--out", "one.proof")
    need(net.show("verify", "one.proof").returncode == 0, "the first proof")
    net.run("recovery", "propose", "plan.toml", "--remove", "validator/3", "--add", "validator-4.member")
    if not CONTROL:  # This stands for the entry that `--entries-of` takes from a ledger that was given another.
        plan = net.root / "plan.toml"
        need('name = "rogue"' in plan.read_text(), "the plan's entry")
        plan.write_text(plan.read_text().replace('name = "rogue"', 'name = "paris"'))
    net.run("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, (0, 1, 2, 4)))
    again = net.show("verify", "one.proof")
    return ["a plan that replaces another ledger's entry voids a true proof about madrid, whose entry it keeps"] * (again.returncode != 0)


main(play)
