"""The commands of leaving.md and join.md, as the scripts of this folder type them."""

import json
from concurrent.futures import ThreadPoolExecutor

from fixture import expect, need, until, within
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


def write_file(net, ended, successor, peers, *flags, flags_of=lambda peer: ()):
    """Runs `ledger succeed` and the orders that it prints, and returns the file that it writes.

    `peers` has each running peer's number, and `flags_of` gives more flags for its orders.
    """
    folder, is_gone = net.root / f"{successor}.succession", False

    def give_orders(text, peer):
        for words in printed_orders(text, f"{ended}/{peer}"):
            net.run(*words, *governors(net, peers[peer]), *flags_of(peer))

    def is_written():
        nonlocal is_gone
        done = net.run("ledger", "succeed", ended, "--as", successor, *flags, check=False)
        print(done.text)
        expect(done.code in (0, 3), f"`ledger succeed` fails: {done.text}")
        expect(folder.exists() == (done.code == 0), "a file came early")
        if done.code == 3:
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda it: give_orders(done.stdout, it), peers))
            if "--gone" in done.stdout and not is_gone:
                gone = done.stdout.partition("--gone")[2].splitlines()[0].split()
                change_committee(net, f"gone-{ended}.toml", "--gone", *gone)
                is_gone = True
        return done.code == 0

    need(within(900, is_written), "the file")
    return json.loads((folder / "opening.json").read_text())


def admit(net, ended, successor, ledgers):
    """Lets the candidate join, and opens its lanes. `ledgers` has its number and its peers'."""
    change_committee(net, f"add-{successor}.toml", "--add-ledger", f"{successor}.ledger")
    own, cap = governors(net, ledgers[successor]), ("--cap", "EUR=500")
    insist(net, "limits", "close", f"{ended}/{successor}", *own)
    insist(net, "limits", "open", successor, "--from-all", *cap, *own)
    for peer in ledgers.keys() - {successor}:
        net.run("ledger", "check", f"{successor}.succession/for-{peer}.json")
        keys = governors(net, ledgers[peer])
        insist(net, "limits", "open", peer, "--from", successor, *cap, *keys)


def euros(file):
    """The opening balance of each account of a succession's file, in cents."""
    return {it["address"]: it["balances"].get("EUR", 0) for it in file["accounts"]}


def account_key(net, ledger, number):
    """A file with the key that the faucet gave to an account."""
    seed = bytes.fromhex((net.dir / "faucet/seed.key").read_text().split()[1])
    key = tagged("tidewater/faucet/account", seed, ledger.to_bytes(2), number.to_bytes(8))
    kind, file = net.key(0).read_text().split()[0], net.root / f"account-{ledger}-{number}.key"
    file.touch(0o600)
    file.write_text(f"{kind} {key.hex()}\n")
    return file
