# test: an_adoption_that_signs_nothing_fails
"""P94: `recovery adopt` must fail if its only source is silent, or has not begun its era."""

from ops import main, need, until


def play(net):
    net.start()
    net.run("recovery", "propose", "early.toml")
    early = net.show("recovery", "adopt", "early.toml", "--from", "london", "--key", net.key(1, 0))
    if early.returncode == 0:
        return ["adopt reported success before the era had begun"]
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 120), "a payment")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the restore")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    net.run("nodes", "stop", "ledger/0/0..3")
    flags = ["--from", "london", "--key", net.key(1, 0), "--timeout", 5]
    done = net.show("recovery", "adopt", "plan.toml", *flags)
    return ["adopt signed nothing, and reported success"] * (done.returncode == 0)


main(play)
