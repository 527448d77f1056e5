#!/usr/bin/env python3
# test: notices_can_be_read_after_uneven_pruning
#   bug: clients-23
"""clients-23. An account's first page of notices cannot be read once its replicas have pruned to different heights.

frankfurt/7 gets notices all the time. The operators of frankfurt's replicas have each chosen a retention.
With --control all keep an hour. With --equal all keep 12 s, and each is paused once, which shifts the boundaries
of its segments by chance; if two still begin at one height, one of them is stopped. It uses repro/plain/lib.py.
"""

import threading

from lib import *
from tidewater import Notice

EQUAL = "--equal" in sys.argv
RETENTIONS_S = [3600] * 4 if CONTROL else [12] * 4 if EQUAL else [2, 24, 48, 3600]
PAGE, is_over = "/v1/ledgers/frankfurt/accounts/7/notices?limit=1", threading.Event()


def oldest(replica):
    names = (it.name.rpartition("-")[2] for it in (net.host / f"data/ledger-1-{replica}").rglob("history-*"))
    return min((int(it) for it in names if it.isdigit()), default=1)


def notify(account):
    with net.client() as client:
        while not is_over.wait(0.02):
            try:
                client.send(net.account(0, account), "frankfurt", 7, Notice(b"margin call"))
            except Exception:
                pass


with Net() as net:
    net.start(*SMALL)
    net.down()
    for replica, seconds in enumerate(RETENTIONS_S):
        config = net.host / f"ledger-1-{replica}.toml"
        config.write_text(config.read_text() + f"keep_bytes = 0\nretention_s = {seconds}\n")
    net.start()
    began = time.time()
    for account in range(4 if EQUAL else 1):
        threading.Thread(target=notify, args=[account], daemon=True).start()
    for replica in range(4 * EQUAL):
        (pid,) = net.signal(signal.SIGSTOP, f"ledger/1/{replica}")
        time.sleep(5 + replica), os.kill(pid, signal.SIGCONT), time.sleep(5)
    time.sleep(max(0, began + 55 - time.time()))
    net.payrolls(0)
    CONTROL or until(lambda: oldest(0) > 1, 60) or failed("nothing was pruned")
    if EQUAL:
        time.sleep(25)
        starts = [oldest(it) for it in range(4)]
        for twin in [it for it in range(4) if starts[it] in starts[:it]][:1]:
            print(f"stopping replica {twin}", net.run("nodes", "stop", f"ledger/1/{twin}").returncode)
    else:
        until(lambda: CONTROL or len({oldest(it) for it in range(4)}) == 4, 15)

    refused = 0
    for _ in range(3):
        starts, (status, answer) = [oldest(it) for it in range(4)], net.get(PAGE)
        print(f"the replicas' histories begin at {starts}: {status} {answer.get('detail', '')}", flush=True)
        refused += "too few replicas agree" in answer.get("detail", "")
        status == 200 or refused or failed(answer)
    is_over.set()
    if refused:
        command = net.run("notices", "frankfurt/7", check=False).stderr.strip()
        print(f"the balance gives {net.get('/v1/ledgers/frankfurt/accounts/7')[0]}. `notices` says: {command}")
    verdict(refused == 0, f"{refused} of 3 requests for the first page of notices ended in: too few replicas agree")
