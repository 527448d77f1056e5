# test: heavy::joined_ledgers_go_on_after_every_founder_has_left
"""Madrid and lisbon join, and both founding ledgers leave. Every role then starts on a new disk.

At first only the validators can lead to the newcomers. Then the founding validators are replaced
too, and only the stored changes can.
"""

import shutil

from fixture import Network, expect, http, main, stop, until, within
from steps import governors, insist

NEWCOMERS = {"madrid": 2, "lisbon": 3}


def change(net, members, *flags):
    file = f"change-{len(list(net.root.glob('change-*.toml')))}.toml"
    insist(net, "committee", "propose", file, *flags)
    keys = [net.host / f"keys/validator-{it}.vote.key" for it in members]
    net.run("committee", "approve", file, "--key", *keys)
    until(f"{flags} to settle", lambda: net.json("committee", "show", check=False).get("settled"))


def join_and_leave(net):
    # The joins follow another change, so that a process must read more than one.
    change(net, range(4), "--add-asset", "XAU:london:2")
    for name in NEWCOMERS:
        net.run("ledger", "candidate", name, "--accounts", 3)
        change(net, range(4), "--add-ledger", f"{name}.ledger")
    for lane, ledger in ("madrid/lisbon", 3), ("lisbon/madrid", 2):
        insist(net, "limits", "resume", lane, *governors(net, ledger))
    for ledger, name in enumerate(["london", "frankfurt"]):
        net.run("keys", "propose", f"{name}.toml", "--ledger", name, "--leaving")
        net.govern(ledger, "keys", "sign", f"{name}.toml")
        change(net, range(4), "--revision", f"{name}.toml")
        change(net, range(4), "--gone", name)
    net.stop("ledger/0/0", "ledger/1/0")


def replace_disks(net, *nodes, keeps_changes):
    net.stop(*nodes)
    for node in nodes:
        shutil.rmtree(net.data(node))
    for file in [] if keeps_changes else list(net.dir.rglob("network-*.changes")):
        file.unlink()
    net.start(*nodes)
    for node in nodes:
        expect(within(120, lambda it=node: net.is_ready(it)), f"{node} is not ready on a new disk")


def expect_delivery(net, when):
    words = ["--from", "madrid/1", "--to", "lisbon/2", "--text", "hello", "--timeout", 120]
    sent = net.run("send", "notice", *words, "--wait", check=False)
    expect(sent.code == 0, f"no notice arrives {when}: {sent.text}")


def expect_strangers_to_find_lisbon(net, name, *files):
    """A command and a gateway, each in a new folder with only the network file and `files`."""
    folders = [net.root / f"{name}-{role}" for role in ("command", "gateway")]
    for folder in folders:
        folder.mkdir()
        for file in net.dir / "network.toml", *files:
            shutil.copy(file, folder)
        shutil.copy(net.key(NEWCOMERS["lisbon"]), folder / "client.key")
    asked = net.run("balance", "lisbon/2", "--dir", folders[0], check=False)
    expect(asked.code == 0, f"a command with {name} does not find lisbon: {asked.text}")

    gateway = net.spawn(
        "explorer", "--dir", folders[1], "--http", "127.0.0.1:0", "--http-open", name=name
    )
    out = net.root / f"{name}.out"
    words = until("the gateway", lambda: "http://" in out.read_text() and out.read_text().split())
    url = next(it for it in words if it.startswith("http://")).rstrip("/.")
    answers = within(120, lambda: http(f"{url}/v1/ledgers/lisbon/accounts/2")[0] == 200)
    expect(answers, f"a gateway with {name} does not find lisbon")
    stop(gateway)


def check():
    net = Network.local("reference,reference", replicas=1)
    join_and_leave(net)
    expect_delivery(net, "once the founders have left")
    expect_strangers_to_find_lisbon(net, "the-network-file")
    for node in "relayer/0", "validator/0", "ledger/2/0":
        replace_disks(net, node, keeps_changes=False)
    expect_delivery(net, "after new disks")

    for number in range(4, 8):
        net.run("committee", "candidate", f"validator/{number}")
    successors = [f"validator-{it}.member" for it in range(4, 8)]
    change(net, range(4), "--remove", "validator/0..3", "--add", *successors)
    net.stop("validator/0..3")
    expect_delivery(net, "with the new validators")
    expect_strangers_to_find_lisbon(net, "the-stored-changes", *net.dir.glob("network-*.changes"))
    for node in "relayer/0", "validator/4", "ledger/3/0":
        replace_disks(net, node, keeps_changes=True)
    expect_delivery(net, "after the founding validators have left too")


main(check)
