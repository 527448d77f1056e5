# test: approve_calls_no_proposal_decided_that_never_was
#   bug: governors-13
"""`committee approve` never reports a proposal as decided that the validators did not decide.

Two of four validators are gone for good, so `approve` times out and says that repeating it is safe. The governors
replace them by a recovery. The member then repeats the command. --control: the validators come back instead, and decide it."""

from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    for it in (4, 5, 6):
        net.run("committee", "candidate", f"validator/{it}")
    net.run("committee", "propose", "next.toml", "--remove", "validator/0", "--add", "validator-4.member", "--add-asset", "GOLD:london:0")
    net.run("committee", "approve", "next.toml", "--key", net.vote_key(2), net.vote_key(3))
    net.run("nodes", "stop", "validator/2..3")
    approve = ("committee", "approve", "next.toml", "--key", net.vote_key(1), "--timeout")
    need(net.show(*approve, 2).returncode != 0, "two of four validators decided")
    if CONTROL:
        net.run("nodes", "start", "validator/2..3")
    else:
        net.run("recovery", "propose", "plan.toml", "--remove", "validator/2..3", "--add", "validator-5.member", "validator-6.member")
        net.run("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, (0, 1, 5, 6)))
        for ledger in (0, 1):
            net.order("plan.toml", ledger)
        for ledger, source in ((0, "frankfurt"), (1, "london")):
            need(until(lambda: "has adopted" in net.adopt("plan.toml", ledger, source, run=net.show).stdout), "the adoption")
        need(net.settled(), "the recovery did not settle")
    is_said = net.show(*approve, 20).returncode == 0
    need(net.settled(), "the committee did not settle")
    members = [it["name"] for it in net.json("committee", "show")["members"]]
    is_true = "validator/4" in members and "validator/0" not in members
    return [f"`approve` said that a proposal was decided, and it never was: the members are {members}"] * (is_said and not is_true)


main(play)
