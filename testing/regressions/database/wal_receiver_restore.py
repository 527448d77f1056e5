# test: a_base_backup_and_a_wal_receiver_bring_back_every_confirmed_send
"""P105: a server is destroyed under recorded load, and comes back by docs/operating/backups.md.

Every confirmed send must keep its id, and be paid once, although each key is repeated.
"""

import itertools
import shutil
import subprocess
import threading
import time

import psycopg
from bank import Bank, Server, balance, ended, need, pay, program, sql, until, verdict


def receive(net, server, db, name):
    wal = Server(net, name)
    wal.empty()
    flags = ["--dbname", db.root, "--slot=ledger"]
    wal.tool("pg_receivewal", *flags, "--create-slot")
    command = [program("pg_receivewal"), *flags, "--synchronous", f"--directory={wal.data}"]
    net.children.append(subprocess.Popen(command, cwd="/", **server.user))
    return wal.data, net.children[-1]


def send(db, to, sender):
    for key in map(str, itertools.count()):
        while (db.name, sender, key) not in confirmed:
            try:
                confirmed[db.name, sender, key] = pay(db, key, to, amount=1, sender=sender)
            except psycopg.Error:
                time.sleep(0.2)
        if stopping.wait(0.05):
            return


def await_sends():
    def count():
        return sum(it[0] == "london" for it in list(confirmed))

    goal = count() + 50
    return until(lambda: count() > goal, 90)


with Bank() as net:
    london, frankfurt = net.db
    opening, confirmed, stopping = balance(london, "7"), {}, threading.Event()
    base = Server(net, "base", london.port)
    wal, receiver = receive(net, base, london, "wal")
    sql(london.root, "alter system set synchronous_standby_names = 'pg_receivewal'")
    sql(london.root, "select pg_reload_conf()")
    lanes = [(london, "frankfurt"), (frankfurt, "london")]
    payers = [(*lane, sender) for lane in lanes for sender in "01"]
    threads = [threading.Thread(target=send, args=it, daemon=True) for it in payers]
    for thread in threads:
        thread.start()
    base.copy_of(london.root, standby=False)
    need(await_sends(), "the sends after the backup")

    net.run("nodes", "stop", "database/0")
    receiver.kill()
    shutil.rmtree(london.folder, ignore_errors=True)
    (base.data / "recovery.signal").touch()
    base.start(f"restore_command=cp {wal}/%f %p || cp {wal}/%f.partial %p")
    receive(net, base, london, "new-wal")
    goes_on = await_sends()
    stopping.set()
    for thread in threads:
        thread.join(20)
    if not (goes_on and ended(london, 90) and ended(frankfurt, 90)):
        print(net.log("ledger-0-0")[-2000:], (net.root / "base.log").read_text()[-2000:])
        verdict(False, "the restored ledger does not go on")
    is_right = True
    for (db, to), other in zip(lanes, (frankfurt, london), strict=True):
        own = {it[1:]: number for it, number in confirmed.items() if it[0] == db.name}
        again = {it: pay(db, it[1], to, amount=1, sender=it[0]) for it in own}
        debited = 2 * opening - balance(db, "0") - balance(db, "1")
        credited = balance(other, "7") - opening
        print(f"{db.name}: {len(own)} confirmed, {debited} debited, {credited} credited")
        is_right &= again == own and len(own) == debited == credited
    verdict(is_right, "a confirmed send was lost, or paid twice")
