# test: an_adoption_that_signs_nothing_fails
"""P94: `recovery adopt` must fail if its only source is silent, or has not begun its era."""

from ops import main, need, until


def play(net):
    net.start("--recovery-delay", 0)
    net.run("recovery", "propose", "early.toml")
    early = net.show("recovery", "adopt", "early.toml", "--from", "london", "--key", net.key(1, 0))
    if early.returncode == 0:
        return ["adopt reported success before the era had begun"]
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    need(
        until(lambda: any(it["unadopted_era"] for it in net.json("lanes")["lanes"]), 120), "the era"
    )
    net.run("nodes", "stop", "ledger/0/0..3")
    flags = ["--from", "london", "--key", net.key(1, 0), "--timeout", 5]
    done = net.show("recovery", "adopt", "plan.toml", *flags)
    return ["adopt signed nothing, and reported success"] * (done.returncode == 0)


main(play)
