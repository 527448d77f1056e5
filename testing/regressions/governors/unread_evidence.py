# test: no_plan_is_written_while_evidence_cannot_be_read
#   bug: known-23
"""`recovery propose` writes no plan while it cannot read a ledger's evidence, unless it is told to. A silent ledger blocks nothing."""

from ops import main, need, until


def play(net):
    net.start("--recovery-delay", 0, ledgers=3)
    net.run("nodes", "stop", "ledger/2/0..3")
    if net.show("recovery", "propose", "plan.toml", timeout=300).returncode == 0 or (net.root / "plan.toml").exists():
        return ["a plan was written although new-york's evidence could not be read"]
    net.run("recovery", "propose", "plan.toml", "--override")
    need("validator/3" in net.show("recovery", "show", "plan.toml").stdout, "`recovery show`")
    net.order("plan.toml", 0, net.show)
    is_adopted = until(lambda: "has adopted" in net.adopt("plan.toml", 1, "london", run=net.show).stdout, 120)
    return ["one silent ledger blocked the recovery"] * (not is_adopted or not net.pays("london", "frankfurt", 120))


main(play)
