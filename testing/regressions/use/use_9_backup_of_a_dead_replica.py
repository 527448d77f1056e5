# test: the_backup_of_a_replica_that_is_behind_its_ledger_does_not_succeed
"""The nightly backup runs on a host whose replica died earlier, while the ledger went on
elsewhere.

It must keep its copy, and fail.
--control leaves that replica running.
"""

import json
import subprocess

from common import BIN, CONTROL, Bug, Network, main, run, spawn

TOPOLOGY = """
accounts = 20
single_copy = true
[parameters]
checkpoint_ms = 200
[[host]]
name = "north"
address = "127.0.0.1"
nodes = ["ledger/0/0"]
[[host]]
name = "rest"
address = "127.0.0.1"
first_port = 7200
nodes = ["ledger/0/1..3", "ledger/1/0..3", "validator/0..3", "relayer/0"]
"""


def check(folder):
    (folder / "topology.toml").write_text(TOPOLOGY)
    run([BIN, "init", folder / "topology.toml", "--dir", folder / "net"])
    north = ["--dir", folder / "net" / "hosts" / "north"]
    spawn(
        [BIN, "up", "--host", "north", *north], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    network = Network(folder / "net", ["--host", "rest"], "rest")
    pay = ["send", "transfer", "--amount", "1", "--to", "frankfurt/1", "--wait"]
    network.cli(*pay)
    run([BIN, "backup", folder / "monday", *north])

    if not CONTROL:
        run([BIN, "nodes", "stop", "ledger/0/0", *north])
    for _ in range(5):
        height = network.json(*pay)["height"]
    friday = run([BIN, "backup", folder / "friday", "--json", *north], check=False)
    copied = json.loads(friday.stdout)["ledgers"][0]["height"]
    if (friday.returncode == 0) != (copied >= height):
        raise Bug(
            f"london is past height {height}, and a backup of {copied} gave {friday.returncode}"
        )


main(check)
