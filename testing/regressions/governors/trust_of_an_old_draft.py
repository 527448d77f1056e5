# test: an_old_draft_takes_no_node_back
#   bug: governors-60
"""`recovery trust` of a plan that is two epochs old takes no node back to validators that have left since.

--control: it is not trusted."""
from ops import CONTROL, main, need, time


def play(net):
    net.start("--recovery-delay", 1)
    for it in (4, 5):
        net.run("committee", "candidate", f"validator/{it}")
    net.run("recovery", "propose", "draft.toml", "--remove", "validator/3", "--add", "validator-4.member")
    for leaver, newcomer in ((0, 4), (1, 5)):
        net.change("--remove", f"validator/{leaver}", "--add", f"validator-{newcomer}.member", name=f"change-{leaver}.toml")
        need(net.settled(), "a change")
    need(net.pays("london", "frankfurt", 120), "a payment")
    if not CONTROL:
        net.show("recovery", "trust", "draft.toml", "--key", *map(net.vote_key, (2, 4)))
    time.sleep(3)
    pays = net.pays("london", "frankfurt", 20)
    net.show("committee", "show")
    return ["`recovery trust` of an older plan took the nodes back to validators that have left, and no payment arrives"] * (not pays)


main(play)
