# test: heavy::the_backup_of_a_replica_that_once_lagged_has_every_receipt_and_explains_every_payment
#   bug: record-8
"""One of frankfurt's replicas is paused for longer than the retention, three times, under load.

Frankfurt is then restored from a backup of that replica alone. Every payment must have its receipt,
and a replica with a new disk must become ready. London then ends with a backup from before all of
them, and its successor must debit each one.
"""

import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fixture import Disks, Network, at_exit, expect, main, need, until, within
from steps import euros, write_file
from tidewater import Notice, Order
from tidewater.transaction import Send

LONDON, FRANKFURT, RETENTION_S = 0, 1, 2
LAGGARD, WITNESSES = "ledger/1/0", ("validator/0..3", "relayer/0")


def pay_while_a_replica_lags(net):
    """Returns the number of payments, each of 100 EUR."""
    is_over, payments = threading.Event(), []
    at_exit(is_over.set)

    def pay():
        with net.client(patience_s=120) as client:
            while not is_over.wait(0.01):
                payments.append(client.pay(net.account(LONDON, 7), "frankfurt/9", "100", "EUR"))
            client.wait(payments[-1])

    with ThreadPoolExecutor() as pool:
        payer = pool.submit(pay)
        try:
            # A race decides whether one absence leaves a gap.
            for _ in range(3):
                time.sleep(1)
                net.kill(LAGGARD, signal.SIGSTOP)
                time.sleep(RETENTION_S + 4)
                net.kill(LAGGARD, signal.SIGCONT)
                time.sleep(1.5)
                net.await_ready(LAGGARD)
        finally:
            is_over.set()
        payer.result()
    return len(payments)


def restore_from_the_laggard(net):
    # The laggard may lack the very last empty block, so no validator may see that.
    net.stop(*WITNESSES)
    seen = net.json("health", check=False)["ledgers"][FRANKFURT]["height"]
    net.pay("frankfurt/1", "london/1", 1)

    def height():
        return int(net.monitor(LAGGARD).partition("\ntidewater_ledger_height ")[2].split()[0])

    until("the laggard", lambda: height() > seen)
    net.stop("ledger/1/0..3")
    for other in 1, 2, 3:
        shutil.rmtree(net.data(f"ledger/1/{other}"))
        net.data(f"ledger/1/{other}").mkdir()
    done = net.run("backup", "laggard", "--ledger", "frankfurt", check=False)
    expect(done.code == 0, f"the backup is not verified: {done.text}")
    frankfurt = Disks(net.root, FRANKFURT)
    frankfurt.restore("laggard")
    net.start(*WITNESSES)
    frankfurt.vouch()


def check():
    top = f"retention_s = {RETENTION_S}\nkeep_bytes = {1 << 30}\nopen = true"
    net = Network.init((1, 4), top=top, tables="snapshot_ms = 1000")
    net.up()
    net.await_ready()
    opening = net.balance("london/7")
    net.run("backup", "london", "--ledger", "london")
    count = pay_while_a_replica_lags(net)
    # The blocks after the newest snapshot are signed again at a start. One needs 100,000 messages.
    notices = Send((Order(LONDON, b"39", None, Notice(b"")),) * 4000)
    with net.client(patience_s=120) as client:
        for _ in range(28):
            client.execute(net.account(FRANKFURT, 39), notices)
    until("a snapshot", lambda: any(net.data(LAGGARD).glob("store/snapshot*[0-9]")))
    net.pay("frankfurt/1", "london/1", 1, "--wait", "--timeout", 180)
    restore_from_the_laggard(net)

    def status(number):
        def definite():
            return (code := net.get(f"/v1/messages/0/1/{number}/receipt")[0]) != 503 and code

        return until("an answer", definite)

    with ThreadPoolExecutor(4) as pool:
        gone = sum(it != 200 for it in pool.map(status, range(count)))
    expect(not gone, f"{gone} of {count} receipts are gone, although the backup has their blocks")

    net.await_ready()
    net.stop("ledger/1/3")
    shutil.rmtree(net.data("ledger/1/3"))
    net.start("ledger/1/3")
    expect(within(120, lambda: net.is_ready("ledger/1/3")), "a new disk is never ready")

    net.stop("ledger/0/0")
    file = write_file(net, "london", "madrid", {"frankfurt": FRANKFURT}, "--copy", "london")
    need(net.balance("frankfurt/9") == opening + 100 * count, "not every payment has arrived")
    expect(len(file["made"]) == count, f"{len(file['made'])} of {count} are listed")
    excess = euros(file)["7"] - 100 * (opening - 100 * count)
    expect(not excess and not file["suspense"], f"{excess} cents too much, {file['suspense']}")


main(check)
