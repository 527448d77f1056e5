# test: up_waits_for_every_founder_after_a_join
#   bug: governors-41
"""governors-41: after a join, `up` says that the network is up while a founding ledger has no quorum, because it counts the newcomer in its place.

Frankfurt's replicas hang at their start, since their key files are pipes. --control: no ledger has joined."""
from ops import CONTROL, main, need, os, say, until


def play(net):
    net.start()
    if not CONTROL:
        net.run("ledger", "candidate", "madrid", "--accounts", 100)
        net.change("--add-ledger", "madrid.ledger")
        need(net.settled(), "the join")
    net.down()
    for key in need(list(net.host.glob("keys/ledger-1-?.identity.key")), "frankfurt's keys"):
        key.unlink(), os.mkfifo(key, 0o600)
    child = net.spawn("up", "--json", "--http", "127.0.0.1:0")
    live = lambda: [it["name"] for it in net.json("lanes", check=False).get("ledgers", []) if it["live"] and it["margin"] >= 0]
    need(until(lambda: live() == ["london"] + ["madrid"] * (not CONTROL), 120), "the other ledgers did not start")
    is_up = net.first_line(child, "up", 25)
    need(child.poll() is None, "`up` has ended")
    say("up:", bool(is_up))
    net.show("health")
    return ["`up` said that the network is up while no replica of frankfurt answered"] * bool(is_up)


main(play)
