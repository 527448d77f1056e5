# test: reconcile_signs_no_list_that_nobody_can_see
#   bug: use-13
"""The governors pipe `recovery reconcile` into a program that has died, such as a mistyped `tee`.

Its list of lost payments is what keeps applications from paying twice. So the command must sign
nothing, or a repeat must show that list.
--control reads the pipe.
"""

import os
import shutil
import subprocess

from common import BIN, CONTROL, Bug, Network, main, until

REFERENCE = "invoice-after-the-backup"


def check(folder):
    network, plan = Network(folder / "net"), folder / "plan.toml"
    keys = [network.dir / "faucet" / f"governor-0-{it}.key" for it in (0, 1)]
    network.cli("backup", folder / "backup")
    network.cli(
        "send",
        "transfer",
        "--amount",
        "7",
        "--to",
        "frankfurt/1",
        "--reference",
        REFERENCE,
        "--wait",
    )
    network.cli("nodes", "stop", "ledger/0/0..3")
    for data in (network.host / "data").glob("ledger-0-*"):
        shutil.rmtree(data)
    network.cli("restore", folder / "backup", "--ledger", "london")
    network.cli("nodes", "start", "ledger/0/0..3")
    until("the loss to show", lambda: "old backup" in network.cli("health", check=False).stdout)
    network.cli("recovery", "propose", plan)
    for key in keys:
        network.cli("recovery", "order", plan, "--key", key)

    reader, closed = os.pipe()
    os.close(reader)
    shown = ""
    for stdout in [subprocess.PIPE if CONTROL else closed, subprocess.PIPE]:
        for key in keys:
            command = [BIN, "recovery", "reconcile", plan, "--key", key, "--dir", network.dir]
            done = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=subprocess.PIPE,
                text=True,
                timeout=120,
                cwd=folder,
            )
            print("reconcile gave", done.returncode)
            shown += (done.stdout or "") + done.stderr
    assert done.returncode == 0, shown
    kept = any(REFERENCE.encode() in it.read_bytes() for it in folder.iterdir() if it.is_file())
    if REFERENCE not in shown and not kept:
        raise Bug(
            f"it signed a list that nobody saw, and a repeat says only: {shown.splitlines()[-1]}"
        )


main(check)
