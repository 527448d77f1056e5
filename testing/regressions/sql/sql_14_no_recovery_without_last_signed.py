"""A quiet ledger whose whole machine was lost cannot be recovered by the runbook.

Its backup lacks signed headers, but no checkpoint, so the validators know of no loss. `last_signed`
is gone with the machine. The operator cannot truthfully give the word that the store is current,
and agent.md says "A recovery needs no such word".

The control makes a payment after the backup, so that the validators know of the loss.
"""

import re
import time

from common import CONTROL, Bank, Server, ended, need, one, pay, until, verdict

STEP = "select step from tidewater_private.last_step"

with Bank() as net:
    london, frankfurt = net.db
    pay(london, "old", "frankfurt")
    need(ended(london), "the first payment")
    time.sleep(15)
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    CONTROL and pay(london, "lost", "frankfurt", sender="1")
    time.sleep(8)

    signed = one(london.root, STEP)
    net.run("nodes", "stop", "ledger/0/0")
    net.run("nodes", "stop", "database/0")
    (net.host / "ledger-0-0.last-signed").unlink()
    (net.host / "ledger-0-0.shown-proofs").unlink(missing_ok=True)
    backup.start()
    net.run("nodes", "start", "ledger/0/0", check=False)
    need(one(london.root, STEP) < signed - 3, "the backup is current")
    time.sleep(5)
    print(
        f"signed up to {signed}, restored to {one(london.root, STEP)}; health:",
        *re.findall(r"(?m)^.*(?:last.signed|data ends).*$", net.run("health", check=False).stdout),
    )

    commands = [("propose", "plan.toml", "--override")]
    commands += [
        (
            "order",
            "plan.toml",
            "--override",
            "--timeout",
            20,
            "--key",
            net.dir / f"faucet/governor-0-{n}.key",
        )
        for n in (0, 1)
    ]
    for words in commands:
        done = net.run("recovery", *words, check=False)
        print(
            f"recovery {words[0]} exits with {done.returncode}:",
            (done.stderr if done.returncode else done.stdout).strip()[-300:],
        )
    if done.returncode:
        (net.host / "ledger-0-0.last-signed.store-is-current").touch()
        for n in range(12):
            pay(london, f"new {n}", "frankfurt")
            time.sleep(0.5)
        frozen = until(
            lambda: re.findall("Frozen lanes.*", net.run("health", check=False).stdout), 15
        )
        print("after a false word, which is the only way on:", frozen)
    verdict(done.returncode == 0, "the governors cannot order the recovery of a restored ledger")
