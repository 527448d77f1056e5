#!/usr/bin/env python3
# test: a_restored_ledger_remembers_the_proof_of_its_loss
#   bug: promises-17
# test: a_restored_ledger_remembers_the_proof_of_its_loss_through_a_restart
#   arguments: --restart
"""promises-17: a restored ledger forgets the certificate that proved its loss, and signs when the ledger that showed it is next away.

london and the validators are restored from one backup. london rightly refuses to sign. While it waits for its governors, frankfurt is paused. With --restart, london is then restarted.
--control pauses nothing.
"""

import shutil

from lib import *

LONDON, FRANKFURT = "ledger/0/0..3", "ledger/1/0..3"
nodes = lambda *args: net.run("nodes", *args)
health = lambda: net.run("health", check=False).stdout
data = lambda *patterns: [it for pattern in patterns for it in (net.host / "data").glob(pattern)]
send = lambda number, *more: net.run("send", "transfer", "--from", f"0/{number}", "--to", f"1/{number}", "--amount", "500", "--asset", "EUR", *more, check=False).returncode == 0
is_signing = lambda: bool(monitor(net, "ledger/0/0", "/readyz"))


def lose_a_payment(*backed_up):
    """london pays 500 EUR after a backup. All but frankfurt then stops, and the backup is restored."""
    send(1, "--wait") or failed("the first payment")
    nodes("stop", "relayer/0", LONDON, "validator/0..3")
    for it in (saved := data(*backed_up)):
        shutil.copytree(it, net.root / it.name)
    nodes("start", LONDON, "validator/0..3", "relayer/0")
    until(is_signing) and send(7, "--wait", "--timeout", "60") or failed("the payment after the backup")
    paid = net.balance("0/7")
    nodes("stop", "relayer/0", LONDON, "validator/0..3")
    for it in data("ledger-0-*", "validator-*"):
        shutil.rmtree(it)
    for it in saved:
        shutil.copytree(net.root / it.name, it)
    return paid


with Net() as net:
    net.start(*SMALL)
    paid = lose_a_payment("ledger-0-*", "validator-*")
    nodes("start", "validator/0..3", LONDON, "relayer/0")
    until(lambda: "and refuses to sign" in health()) or failed("london did not notice its loss")
    time.sleep(2)
    paused = [] if CONTROL else net.signal(signal.SIGSTOP, *(f"ledger/1/{it}" for it in range(4)))
    if "--restart" in sys.argv:
        nodes("stop", LONDON), nodes("start", LONDON)
    signs = until(is_signing, 20 if "--restart" in sys.argv else 70)  # A ledger begins a new poll each minute.
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    if signs:
        send(8, "--timeout", "20") or failed("london is ready, but confirms nothing")
        print(f"london/7 had {paid} EUR after paying, and now has {net.balance('0/7')}. frankfurt/7 has {net.balance('1/7')}")
    verdict(not signs, "it looked for a restored ledger that forgot the proof of its loss and signed again")
