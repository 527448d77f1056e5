# test: a_repeated_order_abandons_no_final_block
#   bug: governors-17
"""Final blocks are abandoned only if a quorum of governors has signed for that.

Two governors order an ordinary recovery, which is pending for a day. Three of london's replicas then return from a backup, while
the fourth, which has every block, is down. One governor repeats the command of that order: "repeating any step is safe".
Then the fourth replica starts. A payment that had its receipt must still be there. --control: the command is not repeated."""

from ops import CONTROL, main, need, roll_back, say, time, until


def play(net):
    net.start()
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 30), "a payment after the backup")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0, net.show)
    net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", "500", "--wait")
    balance = net.money("london/1")
    time.sleep(6)
    net.run("nodes", "stop", "ledger/0/0..3")
    for it in range(3):
        roll_back(net.root / f"backup/{it}", net.host / f"data/ledger-0-{it}")
    net.run("nodes", "start", "ledger/0/0..2")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 30), "`health` did not report the restore")
    if not CONTROL:
        net.show("recovery", "order", "plan.toml", "--key", net.key(0, 0), "--timeout", 20)
    net.run("nodes", "start", "ledger/0/3")
    net.resume_after_roll_back()
    say("london/1 had", balance, "and has", now := net.money("london/1"))
    return ["one governor's repeat of an ordinary order abandoned final blocks, and a delivered payment's debit is undone"] * (now != balance)


main(play)
