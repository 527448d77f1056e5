# test: a_trusted_plan_can_be_taken_back
#   bug: governors-61, safety-29
"""A committee can still change after its operators have trusted a plan, and then gone back to the sitting committee.

Before that, it decided a change that reached no ledger. --control: there is no such decision."""
from ops import CONTROL, main, need, time, until


def play(net):
    net.start("--recovery-delay", 1)
    keys = [net.vote_key(it) for it in range(4)]
    net.run("committee", "candidate", "validator/4")
    net.run("recovery", "propose", "keep.toml")
    net.run("recovery", "propose", "replace.toml", "--remove", "validator/3", "--add", "validator-4.member")
    net.run("committee", "propose", "lost.toml", "--add-asset", "CHF:london:2")
    net.run("nodes", "stop", "relayer/0", "ledger/0..1/0..3")
    if not CONTROL:
        need(net.show("committee", "approve", "lost.toml", "--key", *keys).returncode == 0, "the decision")
        time.sleep(2)
    for plan in ("replace.toml", "keep.toml"):
        net.run("recovery", "trust", plan, "--override", "--key", *keys)
        time.sleep(3)
    net.run("nodes", "start", "relayer/0", "ledger/0..1/0..3")
    need(until(lambda: net.pays("london", "frankfurt")), "a payment")
    net.show("committee", "show")
    net.run("committee", "propose", "next.toml", "--add-asset", "SEK:london:2")
    is_decided = net.show("committee", "approve", "next.toml", "--timeout", 25, "--key", *keys).returncode == 0
    return ["all validators run and approve, and the committee decides nothing"] * (not is_decided)


main(play)
