"""The commands of leaving.md and join.md, as the scripts of this folder type them."""

from fixture import until
from tidewater.encoding import tagged


def insist(net, *words):
    until(" ".join(map(str, words)), lambda: net.run(*words, check=False).code == 0)


def governors(net, ledger):
    return ["--key", net.key(ledger, 0), "--key", net.key(ledger, 1)]


def change_committee(net, file, *flags):
    insist(net, "committee", "propose", file, *flags)
    keys = [net.host / f"keys/validator-{it}.vote.key" for it in range(3)]
    net.run("committee", "approve", file, *(word for key in keys for word in ("--key", key)))


def printed_orders(text, lane):
    """The words of each printed command about `lane`, up to its keys."""
    lines = [it.split(" --key ")[0].split() for it in text.splitlines()]
    return [it[1:] for it in lines if it[:2] == ["tidewater", "limits"] and lane in it]


def account_key(net, ledger, number):
    """A file with the key that the faucet gave to an account."""
    seed = bytes.fromhex((net.dir / "faucet/seed.key").read_text().split()[1])
    key = tagged("tidewater/faucet/account", seed, ledger.to_bytes(2), number.to_bytes(8))
    kind, file = net.key(0).read_text().split()[0], net.root / f"account-{ledger}-{number}.key"
    file.touch(0o600)
    file.write_text(f"{kind} {key.hex()}\n")
    return file
