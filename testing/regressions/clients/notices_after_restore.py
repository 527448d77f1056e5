# test: a_reader_of_notices_skips_none_after_a_restore
#   bug: clients-35
"""A reader of notices misses none after its ledger was restored: it gets them, or an error. `--control` leaves out the restore."""

import sys
import time

from common import SMALL, Net, http, shutil, until, verdict

with Net() as net:
    assert net.up(*SMALL)
    net.down()
    data = sorted(net.host.glob("data/ledger-0-*"))
    for folder in data:
        shutil.copytree(folder, net.root / folder.name)
    assert net.up()
    notify = lambda text: net.run("send", "notice", "--from", "frankfurt/1", "--to", "london/1", "--text", text, "--wait", "--timeout", "90")
    path = f"{net.url}/v1/ledgers/0/accounts/1/notices"
    height = lambda: net.json("lanes")["ledgers"][0]["height"] or 0
    start = height()
    # Payments make blocks, so the history that will be lost is a long one.
    end = time.time() + 40
    while height() < start + 200 and time.time() < end:
        for _ in range(10):
            net.run("send", "transfer", "--from", "london/2", "--to", "2/2", "--amount", "1")
    notify("first")
    cursor = http(path)[1]["next"]
    if "--control" not in sys.argv:
        time.sleep(2)
        net.run("nodes", "stop", "ledger/0/0..3")
        for folder in data:
            shutil.rmtree(folder)
            shutil.copytree(net.root / folder.name, folder)
        net.run("nodes", "start", "ledger/0/0..3")
        assert until(lambda: "was restored" in net.run("health", check=False).stdout, 60)
        net.run("recovery", "propose", "plan.toml")
        for key in net.governors(0)[1::2]:
            net.run("recovery", "order", "plan.toml", "--key", key)
        assert until(lambda: net.run("balance", "london/1", check=False).returncode == 0, 60)
        net.reconcile(0)
    notify("margin call")
    status, page = http(f"{path}?after={cursor}")
    print("all notices:", http(path), f"\nafter the cursor {cursor}:", status, page)
    is_seen = status != 200 or any(it["data"] == b"margin call".hex() for it in page["items"])
    verdict(is_seen, "a reader's cursor from before a restore skips a new notice without a word")
