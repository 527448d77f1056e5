# test: the_backup_of_a_dead_replica_says_that_it_is_behind
#   fails with: and backup gave 0 and no warning
#   bug: use-9
"""The nightly backup runs on a host whose replica died earlier, while the ledger went on elsewhere.

It must fail, or say that its copy is behind the ledger.
--control leaves that replica running.
"""

import json
import re
import subprocess
import time

from common import BIN, CONTROL, Bug, Network, main, run, spawn

TOPOLOGY = """
accounts = 20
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
    monday = run([BIN, "backup", folder / "monday", *north])

    if not CONTROL:
        run([BIN, "nodes", "stop", "ledger/0/0", *north])
    until = time.monotonic() + 20
    while time.monotonic() < until:
        height = network.json(*pay)["height"]
    time.sleep(1)
    friday = run([BIN, "backup", folder / "friday", *north], check=False)
    if friday.returncode:
        assert not CONTROL
        return
    copied = json.loads(run([BIN, "backup", folder / "again", "--json", *north]).stdout)["ledgers"][
        0
    ]["height"]

    def words(it):
        return re.sub(r"[0-9]+|monday|friday", "", it.stdout + it.stderr)

    if copied < height and words(friday) == words(monday):
        raise Bug(
            f"london is past height {height}, and backup gave 0 and no warning: "
            f"{friday.stdout.splitlines()[0]}"
        )


main(check)
