# test: a_send_that_waits_in_a_backup_is_debited_once_although_its_lane_is_then_closed
#   bug: lead-1
"""A send waits in a backup, and is then delivered. Its lane is closed just after the replay."""

from common import Bank, Server, balance, ended, need, pay, status, verdict

with Bank() as net:
    london, frankfurt = net.db
    opening = balance(london, "0")
    net.run("nodes", "stop", "ledger/0/0")
    pay(london, "rent", "frankfurt", amount=500)
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    net.run("nodes", "start", "ledger/0/0")
    pay(london, "lost", "frankfurt", sender="1")
    need(ended(london) and status(london, "rent") == "delivered", "the payments")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.replay(london)
    keys = [f"--key={net.dir}/faucet/governor-0-{n}.key" for n in (0, 1)]
    net.run("limits", "close", "frankfurt/london", *keys)
    need(ended(london), "the send still waits")
    is_right = status(london, "rent") == "delivered" and opening - balance(london, "0") == 500
    verdict(is_right, "one payment was debited twice, or returned")
