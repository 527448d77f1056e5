# test: governors_abandon_no_block_unseen
#   bug: governors-34
"""No governor signs away final blocks without being shown that.

As repeat_abandons_blocks.py, but both governors' scripts repeat the old order with --json, each after `recovery show`. --control: only one does."""
from ops import CONTROL, main, need, roll_back, say, time, until


def play(net):
    net.start()
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 30), "a payment after the backup")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", "500", "--wait")
    balance, reviewed = net.money("london/1"), net.run("recovery", "show", "plan.toml").stdout
    time.sleep(6)
    net.run("nodes", "stop", "ledger/0/0..3")
    for it in range(3):
        roll_back(net.root / f"backup/{it}", net.host / f"data/ledger-0-{it}")
    net.run("nodes", "start", "ledger/0/0..2")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 30), "`health` did not report the restore")
    seen = net.show("recovery", "show", "plan.toml").stdout
    say("`recovery show` says the same as before the loss:", seen == reviewed)
    for governor in (0,) if CONTROL else (0, 1):
        done = net.show("recovery", "order", "plan.toml", "--key", net.key(0, governor), "--timeout", 20, "--json")
        seen += done.stdout + done.stderr
    net.run("nodes", "start", "ledger/0/3")
    net.resume_after_roll_back()
    say("london/1 had", balance, "and has", now := net.money("london/1"))
    return ["repeating an ordinary order abandoned final blocks, and neither `recovery show` nor the order said so"] * (now != balance and "abandon" not in seen and "lost" not in seen)


main(play)
