# test: a_restarted_archive_keeps_its_assets_and_refuses_a_retired_key_while_no_ledger_answers
"""An asset is added and a governor's key is retired. The archive then has only its own data."""

import json
import shutil

from fixture import Network, expect, main, until
from receiver import Receiver
from statements import caller


def change_committee(net, file, *flags):
    net.run("committee", "propose", file, *flags)
    keys = sorted(net.host.glob("keys/validator-*.vote.key"))
    net.run("committee", "approve", file, *(f"--key={it}" for it in keys))


def add_asset(net):
    change_committee(net, "asset.toml", "--add-asset", "CHF:london:2")
    for lane, owner in (("london/frankfurt", 1), ("frankfurt/london", 0)):
        keys = (f"--key={net.key(owner, it)}" for it in (0, 1))
        order = "limits", "set", lane, "--asset", "CHF", "--cap", "100000", *keys
        until("the cap", lambda it=order: net.run(*it, check=False).code == 0)
    # A new cap takes a moment to reach the source, which fails a payment until then.
    pay = "send", "transfer", "--from=london/1", "--to=frankfurt/2", "--amount=12.50", "--wait"
    until("the payment", lambda: net.run(*pay, "--asset=CHF", check=False).code == 0)


def retire_key(net):
    new = net.json("keys", "new", net.root / "new.key")["public_key"]
    net.run("keys", "propose", "1.revision", "--ledger", 1, "--governor", f"2={new}")
    net.run("keys", "accept", "1.revision", "--key", "new.key")
    net.govern(1, "keys", "sign", "1.revision")
    change_committee(net, "revision.toml", "--revision", "1.revision")
    net.run("keys", "submit", "1.revision")


def check():
    net = Network.init((1, 1), nodes=["archive/1"])
    net.up()
    net.await_ready()
    stolen = shutil.copy(net.key(1, 2), net.root / "stolen.key")
    receiver = Receiver(net)
    receiver.is_refusing = True

    def read(key):
        """From a folder that has heard of no change."""
        return net.run("statement", "frankfurt/2", "--csv", *caller(net, key), check=False).text

    add_asset(net)
    until("an attempt", lambda: receiver.refusals)
    retire_key(net)
    until("the archive to refuse the key", lambda: "not allowed to read" in read(stolen))

    net.stop("ledger/0..1/0", "validator/0..3", "relayer/0", "archive/1")
    for shared in [*net.dir.rglob("network-*.changes"), *net.dir.rglob("network-*.revisions")]:
        shared.unlink()
    receiver.is_refusing = False
    net.start("archive/1")
    body = until("the credit", lambda: receiver.bodies)[0]
    posted = json.loads(body)["data"]["body"]
    expect((posted["amount"], posted["asset"]) == ("12.50", "CHF"), f"it posts {posted}")
    shown = until("an answer", lambda: "the archive of" not in (it := read(stolen)) and it)
    expect("not allowed to read" in shown, f"a retired key is told: {shown}")
    shown = read(net.root / "new.key")
    expect('"CHF","12.50"' in shown, f"the new key is told: {shown}")


main(check)
