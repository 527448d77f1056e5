"""governors-41: after a join, `up` says that the network is up while a founding ledger has no quorum, because it counts the newcomer in its place.

Frankfurt's replicas are paused as soon as `up` has started them. --control: no ledger has joined."""
import signal

from ops import CONTROL, main, need, os, say, until


def play(net):
    net.start()
    if not CONTROL:
        net.run("ledger", "candidate", "madrid", "--accounts", 100)
        net.change("--add-ledger", "madrid.ledger")
        need(net.settled(), "the join")
    net.down()
    (net.host / "run/pids.toml").unlink()
    child = net.spawn("up", "--json", "--http", "127.0.0.1:0")
    pids = lambda: [it["pid"] for it in net.json("nodes", check=False).get("nodes", []) if it["name"].startswith("ledger/1/") and it["pid"]]
    need(until(lambda: len(pids()) == 4, 30), "frankfurt was not started")
    for it in pids():
        os.kill(it, signal.SIGSTOP)
    need(not (net.root / "up.out").read_text(), "frankfurt was paused too late")
    is_up = net.first_line(child, "up", 25)
    say("up:", bool(is_up))
    net.show("health")
    return ["`up` said that the network is up while no replica of frankfurt answered"] * bool(is_up)


main(play)
