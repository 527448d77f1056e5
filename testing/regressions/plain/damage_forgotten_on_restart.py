#!/usr/bin/env python3
# test: a_damaged_log_of_votes_confirms_nothing_after_a_further_restart
#   bug: promises-26
"""A validator whose newest votes were in zeroed sectors says so only until its next restart. Then its log passes for intact, and confirms a restored ledger.

london pays frankfurt and is restored. The validators lose the sectors that were written since the backup, and their `latest` files. They start, find the damage, and are
restarted before london starts. frankfurt is down. With --control they are not restarted, and london waits for frankfurt.
"""

import shutil

from lib import *

LONDON, FRANKFURT, VALIDATORS = "ledger/0/0..3", "ledger/1/0..3", "validator/0..3"
nodes = lambda *args: net.run("nodes", *args)
data = lambda pattern: sorted((net.host / "data").glob(pattern))
send = lambda number, *more: net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", "500", "--asset", "EUR", "--timeout", "30", *more, check=False).returncode == 0
is_signing = lambda: bool(monitor(net, "ledger/0/0", "/readyz"))
are_up = lambda: all("validator_damaged_logs 1" in monitor(net, f"validator/{it}", "/metrics") for it in range(4))

with Net() as net:
    net.start(*SMALL)
    send(1, "--wait") or failed("the first payment")
    nodes("stop", LONDON)
    time.sleep(1)
    for it in (saved := data("ledger-0-*")):
        shutil.copytree(it, net.root / it.name)
    logs = {it: it.read_bytes() for it in data("validator-*/journal")}
    nodes("start", LONDON)
    until(is_signing) and send(7, "--wait") or failed("the payment after the backup")
    paid = net.balance("0/7"), net.balance("1/7")
    nodes("stop", "relayer/0", LONDON, FRANKFURT, VALIDATORS)
    for it in saved:
        shutil.rmtree(it), shutil.copytree(net.root / it.name, it)
    for path, old in logs.items():
        new = path.read_bytes()
        path.write_bytes(b"".join(new[at:at + 512] if new[at:at + 512] == old[at:at + 512] else bytes(512) for at in range(0, len(new), 512)))
        path.with_name("latest").unlink(missing_ok=True)
    nodes("start", VALIDATORS)
    until(are_up) or failed("the validators found no damage")
    if not CONTROL:
        nodes("stop", VALIDATORS), nodes("start", VALIDATORS)
        until(are_up) or failed("the validators never restarted")
    nodes("start", LONDON)
    signs = until(is_signing, 20)
    print(net.run("health", check=False).stdout)
    if signs:
        send(8) or failed("london is ready, but confirms nothing")
        nodes("start", FRANKFURT)
        until(lambda: net.get("/v1/ledgers/1/accounts/7")[0] == 200) or failed("frankfurt never came back")
        print(f"london/7 and frankfurt/7 had {paid} after the payment, and now have {net.balance('0/7'), net.balance('1/7')}")
    verdict(not signs, "it looked for a restored ledger that signed on the word of validators whose logs are known to be damaged")
