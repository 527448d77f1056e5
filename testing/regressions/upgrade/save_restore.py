"""Makes the archive that `amid_a_restore.py` upgrades. Its argument is the file to write.

TIDEWATER_BIN must run the program of 2fe935e7 with the clock set back. london and frankfurt have
one replica each. london is restored from a backup that lacks a payment of 11 to london/3, one of
500 from london/2, and an account that has spent 100 of the 900 that it was paid.
london has taken a snapshot just before each moment but the last:

before: nothing is lost yet.
unreconciled: the governors have ordered the restore.
undelivered: they have reconciled it, and the lost payments to london are not delivered again.
unadopted: they are, and frankfurt has not adopted the restore.
finished: it has, and the lanes have drained. `answers.json` has what `balance` then said.
"""

import json
import shutil
import sys
import time
from pathlib import Path

import archives
from fixture import Network, execute, main, say, until

MOMENTS = ["before", "unreconciled", "undelivered", "unadopted", "finished"]
TOPOLOGY = """open = true
accounts = 80
keep_bytes = 0
retention_s = 600
[parameters]
checkpoint_ms = 200
snapshot_ms = 2000
[[host]]
name = "local"
address = "127.0.0.1"
first_port = 7100
nodes = ["ledger/0..1/0", "validator/0..3", "relayer/0"]
"""


def insist(net: Network, *arguments: object) -> None:
    """Repeats a command that fails while a ledger starts."""
    until(str(arguments), lambda: net.run(*arguments, check=False).code == 0)


def govern(net: Network, ledger: int, *arguments: object) -> None:
    for governor in (0, 1):
        insist(net, *arguments, "--key", net.key(ledger, governor))


def save(net: Network, moment: str, has_relayer: bool = True) -> None:
    say(moment)
    if moment != "finished":
        archives.hurry_snapshot(net, 0, "london")
    # The snapshot's block gets its proof, and acknowledgements arrive.
    time.sleep(5)
    net.down()
    archives.set_aside(net, moment)
    net.up()
    if not has_relayer:
        net.stop("relayer/0")


def lose_blocks(net: Network) -> str:
    """Returns the account that the backup lacks."""
    net.pay("london/2", "frankfurt/2", 500, "--wait")
    net.pay("frankfurt/3", "london/3", 11, "--wait")
    key = net.json("keys", "new", "carol.key")["public_key"]
    opened = str(net.json("keys", "open", key, "--from", "london/0")["account"])
    carol = f"london/{opened.rpartition('/')[2]}"
    net.pay("frankfurt/1", carol, 900, "--wait")
    net.pay(carol, "frankfurt/1", 100, "--key", "carol.key", "--wait")

    net.stop("ledger/0/0", "relayer/0")
    shutil.rmtree(net.data("ledger/0/0"))
    execute("cp", "-a", net.root / "before/hosts/local/data/ledger-0-0", net.data("ledger/0/0"))
    net.start("ledger/0/0")
    until("the report of the restore", lambda: "backup" in net.run("health", check=False).stdout)
    return carol


def check() -> None:
    net = Network()
    (net.root / "topology.toml").write_text(TOPOLOGY)
    net.run("init", "topology.toml")
    net.up()
    net.await_ready()
    net.pay("london/1", "frankfurt/1", 2000, "--wait")
    save(net, "before")

    carol = lose_blocks(net)
    insist(net, "recovery", "propose", "plan.toml")
    govern(net, 0, "recovery", "order", "plan.toml")
    save(net, "unreconciled", has_relayer=False)
    govern(net, 0, "recovery", "reconcile", "plan.toml")
    save(net, "undelivered")
    claims = ["limits", "claims", "frankfurt/london"]
    until("the claim", lambda: net.json(*claims, check=False).get("claims"))
    save(net, "unadopted")
    govern(net, 1, "recovery", "adopt", "plan.toml", "--from", "london")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    accounts = [f"{it}/{number}" for it in ("london", "frankfurt") for number in range(5)]
    said = {"lost": carol, "accounts": {it: net.json("balance", it) for it in accounts}}
    (net.dir / "answers.json").write_text(json.dumps(said, indent=1))
    save(net, "finished")
    archives.pack(net, Path(sys.argv[1]), *MOMENTS)


main(check)
