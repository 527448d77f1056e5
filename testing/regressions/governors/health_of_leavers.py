# test: health_fails_while_an_outgoing_committee_lacks_its_quorum
#   bug: governors-38
"""governors-38: `health` exits with 0, and says that the network can lose a validator, while a handover lacks its quorum and no lane can move.

Both leavers are down before the handover. --control: only one is."""
from ops import CONTROL, main, need, say, time, until


def play(net):
    net.start()
    need(net.pays("london", "frankfurt", 120), "a payment")
    for it in (4, 5):
        net.run("committee", "candidate", f"validator/{it}")
    net.run("nodes", "stop", "relayer/0")
    net.change("--remove", "validator/0..1", "--add", "validator-4.member", "validator-5.member")
    time.sleep(2)
    net.run("nodes", "stop", "validator/0", *["validator/1"] * (not CONTROL))
    net.run("nodes", "start", "relayer/0")
    need(until(lambda: all(it["epoch"] == 1 for it in net.json("committee", "show")["ledgers"])), "the ledgers did not take the change")
    time.sleep(12)
    net.show("committee", "show")
    health = net.show("health")
    pays = net.pays("london", "frankfurt", 12)
    net.show("status", "london/frankfurt/1"), net.show("health")
    return ["`health` exited with 0 while the outgoing committee had lost its quorum, and no payment could arrive"] * (health.returncode == 0 and not pays)


main(play)
