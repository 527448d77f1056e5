"""Makes the archive that `network_of_2fe935e7.py` upgrades. Its argument is the file to write.

TIDEWATER_BIN must run the program of 2fe935e7 under `faketime`, with the clock set back, so that no
machine finds the blocks to be from the future.

london is a reference ledger with a mirror, frankfurt is a database, and madrid has joined. london
and frankfurt have each been restored from a backup that lacked payments, and reconciled. One claim
has been paid out, and another is open. london has replaced a governor's key. The archive has the
stopped network at two moments, with frankfurt's database as a dump:

busy: the blocks and steps of those restores follow the newest snapshots.
quiet: london and frankfurt have taken a snapshot since. london's backup of then is an archive too.

At both, `answers.json` has what the network said before three more payments entered its lanes.
"""

import json
import re
import shutil
import sys
import time
from pathlib import Path

import answers
import archives
from fixture import Network, execute, main, need, say, until, within


def run(net: Network, *arguments: object) -> str:
    return net.run(*arguments, check=False).text


def insist(net: Network, *arguments: object) -> None:
    """Repeats a command that fails while a ledger starts."""
    if not within(90, lambda: net.run(*arguments, check=False).code == 0):
        net.run(*arguments)


def govern(net: Network, ledger: int, *arguments: object) -> None:
    for governor in (0, 1):
        insist(net, *arguments, "--key", net.key(ledger, governor))


def change_committee(net: Network, *flags: object) -> None:
    file = f"change-{time.monotonic_ns()}.toml"
    insist(net, "committee", "propose", file, *flags)
    net.run("committee", "approve", file, "--key", *net.host.glob("keys/*.vote.key"))
    until("the change", lambda: net.json("committee", "show", check=False).get("settled"))


def order(net: Network, ledger: int, *arguments: object) -> None:
    insist(net, "limits", *arguments, "--key", net.key(ledger, 0), "--key", net.key(ledger, 1))


def pay(net: Network, source: str, to: str, amount: int, *flags: object) -> str:
    """Repeats a payment that its source refuses, as it does until it has learnt of a new cap."""
    words = ["send", "transfer", "--from", source, "--to", to, "--amount", amount, "--wait", *flags]
    said = until("a payment", lambda: "no effect" not in (it := run(net, *words)) and it)
    return need(re.search(r"Message (\S+) is final", said), said)[1]


def pay_from_frankfurt(net: Network, key: str, to: str, amount: int, waits: bool = True) -> None:
    database = net.database(1)
    call = f"select ledger.pay('{key}', '0', 'london', '{to}', 'EUR', {amount}, '{key}')"
    until(f"the send {key}", lambda: database.psql(call, "ledger_app").code == 0)
    ended = f"select 1 from tidewater.sends where key = '{key}' and ended_at is not null"
    if waits:
        until(f"the outcome of {key}", lambda: database.sql(ended))


def prove(net: Network, message: str) -> str:
    insist(net, "proof", message, "-o", net.dir / f"{message.replace('/', '-')}.proof")
    return message


def join_madrid(net: Network) -> None:
    net.run("ledger", "candidate", "madrid", "--accounts", 20)
    change_committee(net, "--add-ledger", "madrid.ledger")
    for lane, ledger in (("london/madrid", 2), ("madrid/london", 0)):
        order(net, ledger, "set", lane, "--cap", 1000)
        order(net, ledger, "resume", lane)


def recover(net: Network, ledger: int, name: str) -> None:
    plan = f"{name}.toml"
    until("the report of the restore", lambda: "backup" in net.run("health", check=False).stdout)
    insist(net, "recovery", "propose", plan)
    govern(net, ledger, "recovery", "order", plan)
    govern(net, ledger, "recovery", "reconcile", plan)
    for other in {0, 1, 2} - {ledger}:
        govern(net, other, "recovery", "adopt", plan, "--from", name)


def roll_back(net: Network, nodes: list[str], folders: list[Path], name: str, lose) -> None:
    """Backs the folders up, calls `lose`, and puts the backup in their place."""

    def copy_while_stopped(sources: list[Path], targets: list[Path]) -> None:
        net.stop(*nodes)
        time.sleep(2)
        for source, target in zip(sources, targets, strict=True):
            shutil.rmtree(target, ignore_errors=True)
            execute("cp", "--archive", source, target)
        net.start(*nodes)

    copies = [net.root / f"{name}-{it}" for it in range(len(folders))]
    copy_while_stopped(folders, copies)
    lose()
    copy_while_stopped(copies, folders)


def restore_london(net: Network) -> None:
    def lose() -> None:
        until("london", lambda: net.run("balance", "london/0", check=False).code == 0)
        key = net.json("keys", "new", "carol.key")["public_key"]
        opened = str(net.json("keys", "open", key, "--from", "london/0")["account"])
        carol = opened.rpartition("/")[2]
        prove(net, pay(net, "london/2", "frankfurt/2", 30))
        pay_from_frankfurt(net, "to-a-lost-account", carol, 900)
        pay_from_frankfurt(net, "to-it-again", carol, 40)
        pay(net, f"london/{carol}", "frankfurt/1", 100, "--key", "carol.key")
        pay_from_frankfurt(net, "delivered-twice", "3", 11)

    folders = [*(net.data(f"ledger/0/{it}") for it in range(4)), net.host / "mirror"]
    roll_back(net, ["ledger/0/0..3"], folders, "london", lose)
    recover(net, 0, "london")

    def claims():
        return net.json("limits", "claims", "frankfurt/london", check=False).get("claims", [])

    until("two claims", lambda: len(claims()) == 2)
    order(net, 0, "pay-out", "frankfurt/london", "--claim", claims()[0]["claim"], "--to", 5)


def restore_frankfurt(net: Network) -> None:
    def lose() -> None:
        pay_from_frankfurt(net, "lost", "4", 17)
        pay(net, "london/4", "frankfurt/4", 19)

    roll_back(net, ["ledger/1/0", "database/1"], [net.data("database/1")], "frankfurt", lose)
    recover(net, 1, "frankfurt")
    database = net.database(1)
    until("the lost payment", lambda: database.sql("select * from tidewater_private.lost_payments"))
    database.sql("select ledger.debit_lost_payments()")


def replace_a_governor(net: Network) -> None:
    key = net.json("keys", "new", net.dir / "new-governor.key")["public_key"]
    insist(net, "keys", "propose", "revision", "--ledger", "london", "--governor", f"2={key}")
    govern(net, 0, "keys", "sign", "revision")
    change_committee(net, "--revision", "revision")


def await_snapshots(net: Network) -> None:
    archives.hurry_snapshot(net, 0, "london")
    count = "select count(*) from tidewater_private.records where log = 0"

    def steps():
        return int(net.database(1).sql(count))

    most = steps()
    until("frankfurt's snapshot", lambda: steps() < most, 900)


def save(net: Network, moment: str, messages: list[str]) -> None:
    # Acknowledgements follow the last payment.
    time.sleep(10)
    said = answers.read(net, net.database(1), messages)
    net.stop("relayer/0")
    net.pay("london/6", "frankfurt/6", 90)
    net.pay("london/6", "frankfurt/nobody", 4)
    pay_from_frankfurt(net, f"waits-{moment}", "7", 2, waits=False)
    time.sleep(2)
    net.stop("ledger/1/0")
    dump = archives.dump_of(net.database(1))
    net.down()
    folder = archives.set_aside(net, moment)
    (folder / "dump.sql").write_text(dump)
    (folder / "answers.json").write_text(json.dumps(said, indent=1))


def check() -> None:
    net = Network.local("reference,postgres", accounts=80, checkpoint_ms=100)
    net.down()
    (net.host / "mirror").mkdir()
    config = net.config("ledger/0/0")
    config.write_text('mirror = "mirror"\n' + config.read_text())
    net.up()
    join_madrid(net)
    messages = [prove(net, pay(net, "london/1", to, 50)) for to in ("frankfurt/1", "madrid/1")]
    pay_from_frankfurt(net, "paid", "2", 1)
    pay_from_frankfurt(net, "refused", "nobody", 5)
    say("restoring")
    restore_london(net)
    restore_frankfurt(net)
    replace_a_governor(net)
    pay_from_frankfurt(net, "after", "2", 3)
    for source, to in (("london/8", "frankfurt/8"), ("london/8", "madrid/8")):
        messages.append(prove(net, pay(net, source, to, 2)))
    messages.append(prove(net, pay(net, "madrid/8", "london/9", 2)))
    refused = pay(net, "london/9", "frankfurt/nobody", 7)
    until("the refund", lambda: net.json("status", refused, check=False).get("stage") == "refunded")
    messages.append(prove(net, refused))
    net.run("backup", net.dir / "backup", "--ledger", "london")
    save(net, "busy", messages)
    say("taking snapshots")
    net.up()
    await_snapshots(net)
    save(net, "quiet", messages)
    archives.pack(net, Path(sys.argv[1]), "busy", "quiet")
    net.run("backup", "later-backup", "--ledger", "london")
    archives.pack(net, Path(sys.argv[1]).with_name("backup_of_2fe935e7.tar.xz"), "later-backup")


main(check)
