# test: heavy::a_private_ledger_is_succeeded_with_only_its_own_keys
"""Frankfurt ends, beside a reference ledger and a database. Each ledger's governors have only the
public files and their own keys, which may read no other ledger's blocks.

Its successor's balances stay in that host's folder and in its backups.
"""

import shutil
from decimal import Decimal

from fixture import Network, expect, main, need
from steps import change_committee, euros, governors, insist, write_file

PEERS = {"london": 0, "new-york": 2}


def start():
    net = Network()
    nodes = ["ledger/0..2/0", "database/2", "validator/0..3", "relayer/0"]
    (net.root / "topology.toml").write_text(
        "single_copy = true\naccounts = 120\n[parameters]\ncheckpoint_ms = 200\n"
        "[ledger.2]\nkind = 'postgres'\n"
        f"[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = 7100\nnodes = {nodes}\n"
    )
    net.run("init", "topology.toml")
    net.up("--host", "local")
    net.await_ready()
    return net


def public_folder(net, name):
    """A folder with the files that lie beside the clients' network file."""
    folder = net.root / f"at-{name}"
    shutil.copytree(net.dir, folder, ignore=shutil.ignore_patterns("hosts", "faucet"))
    return folder


def lose_frankfurt(net):
    net.run("backup", "backup", "--ledger", "frankfurt")
    for peer in PEERS:
        net.pay("frankfurt/1", f"{peer}/1", 5, "--wait")
        net.pay("frankfurt/1", f"{peer}/999999", 1, "--wait")
    # These blocks are no part of what frankfurt may read.
    net.pay("london/3", "new-york/3", 9, "--wait")
    net.pay("london/2", "frankfurt/2", 7, "--wait")
    net.stop("ledger/1/0")
    shutil.rmtree(net.data("ledger/1/0"))
    net.pay("london/2", "frankfurt/2", 20)
    net.pay("london/2", "frankfurt/999999", 40)


def check():
    net = start()
    opening = net.balance("london/1")
    at = {it: ("--dir", public_folder(net, it)) for it in (*PEERS, "frankfurt")}
    lose_frankfurt(net)

    stranger = public_folder(net, "reader")
    shutil.copy(net.key(1), stranger / "client.key")
    read = net.run("balance", "london/1", "--dir", stranger, check=False)
    need("not allowed to read" in read.stderr, f"frankfurt may read london: {read.text}")

    flags = "--copy", "backup", "--key", net.key(1), *at["frankfurt"]
    file = write_file(net, "frankfurt", "madrid", PEERS, *flags, flags_of=at.get)
    gains = {it: euros(file)[it] / 100 - float(opening) for it in "12"}
    expect(gains == {"1": -10, "2": 27}, f"the accounts have gained {gains}")
    expect(net.balance("london/2") == opening - 27, "the payment to nobody was not paid back")
    expect(not file["suspense"] and len(file["made"]) == 2, f"the file has {file}")
    expect(not any(it["may_lack_sent"] or it["may_lack_received"] for it in file["lanes"]), "a gap")
    for peer, number in PEERS.items():
        extract = f"madrid.succession/for-{peer}.json"
        done = net.run("ledger", "check", extract, "--key", net.key(number), *at[peer], check=False)
        expect(done.code == 0, f"{peer} cannot check its extract: {done.text}")

    net.run("ledger", "candidate", "madrid", "--succeeds", "madrid.succession")
    change_committee(net, "next.toml", "--add-ledger", "madrid.ledger")
    shutil.copy(net.key(3), (madrid := public_folder(net, "madrid")) / "client.key")
    insist(net, "limits", "close", "frankfurt/madrid", *governors(net, 3), "--dir", madrid)
    balance = net.json("balance", "madrid/2", "--dir", madrid)["balances"]["EUR"]
    expect(Decimal(balance) == opening + 27, f"madrid's account has {balance}")

    insist(net, "backup", "madrid-backup", "--ledger", "madrid")
    copies = need(sorted(net.root.rglob("accounts-3.opening")), "madrid has no opening file")
    expect(net.dir not in [it.parent for it in copies], "the balances lie beside the public files")
    for path in copies:
        expect(path.stat().st_mode & 0o077 == 0, f"other users can read {path}")
    words = "--copy", "madrid-backup", "--dir", madrid
    done = net.run("ledger", "succeed", "madrid", "--as", "paris", *words, check=False)
    expect(
        done.code == 3, f"a successor's backup is not enough for its own succession: {done.text}"
    )


main(check)
