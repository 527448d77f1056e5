# test: each_replica_of_a_joined_ledger_is_restored_on_its_own_machine
#   bug: ops-12
"""`restore` fails on three of the four machines of a ledger that has joined by join.md.

That page copies the candidate's folder "to each replica's machine, with only that replica's key".
`restore` reads the key of replica 0.

--control: each machine also has only its own replica's configuration.
"""

import re
import shutil

from common import CONTROL, main, need, stop, until


def play(net):
    net.start()
    candidate = net.root / "candidate"
    candidate.mkdir()
    shutil.copy(net.dir / "network.toml", candidate)
    keys = [
        re.search(r"[0-9a-f]{64}", net.run("keys", "new", f"{it}.key").stdout)[0] for it in range(4)
    ]
    (net.root / "accounts").write_bytes(bytes.fromhex(keys[3]))
    addresses = [f"127.0.0.1:{7300 + 10 * it}" for it in range(4)]
    net.run(
        "ledger",
        "candidate",
        "madrid",
        "--single-copy",
        "--address",
        *addresses,
        "--governors",
        *keys[:3],
        "--account-keys",
        "accounts",
        "--dir",
        candidate,
    )
    machines, replicas = [net.root / f"machine-{it}" for it in range(4)], []
    for index, machine in enumerate(machines):
        shutil.copytree(candidate, machine)
        for file in [*machine.glob("keys/*"), *(machine.glob("ledger-*.toml") if CONTROL else [])]:
            file.name.startswith(f"ledger-2-{index}.") or file.unlink()
        replicas.append(
            net.spawn("replica", "--config", machine / f"ledger-2-{index}.toml", name=machine.name)
        )
    net.run("committee", "propose", "next.toml", "--add-ledger", "madrid.ledger")
    net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
    need(until(lambda: all(any(it.glob("data/*/store/seal")) for it in machines)), "the join")

    net.run("backup", "monday", "--dir", machines[2])
    stop(replicas[2])
    shutil.rmtree(machines[2] / "data")
    done = net.show("restore", "monday", "--ledger", "madrid", "--dir", machines[2])
    return ["replica 2 cannot be restored on its own machine"] * (
        "has lost nothing" not in done.text
    )


main(play)
