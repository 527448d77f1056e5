# test: a_private_network_leaves_no_payment_in_a_file_that_all_can_read
#   bug: use-11
"""A private network is made by `init` and run by `up --host`, under the usual umask of 022.

No file that holds a payment may be open to the machine's other users. This looks only at the modes.
--control uses the umask 077.
"""

import os

from common import BIN, CONTROL, Bug, Network, main, run, stop

TOPOLOGY = """
accounts = 20
single_copy = true
[parameters]
checkpoint_ms = 200
[[host]]
name = "one"
address = "127.0.0.1"
nodes = ["ledger/0..1/0..3", "validator/0..3", "relayer/0"]
"""
REFERENCE = "salary-for-january"


def check(folder):
    os.umask(0o077 if CONTROL else 0o022)
    (folder / "topology.toml").write_text(TOPOLOGY)
    run([BIN, "init", folder / "topology.toml", "--dir", folder / "net"])
    network = Network(folder / "net", ["--host", "one"], "one")
    network.cli(
        "send",
        "transfer",
        "--amount",
        "1",
        "--to",
        "frankfurt/1",
        "--reference",
        REFERENCE,
        "--wait",
    )
    stop(network.up)

    files = [
        it
        for it in network.dir.rglob("*")
        if it.is_file() and REFERENCE.encode() in it.read_bytes()
    ]
    assert files

    def can_enter(file):
        return all(it.stat().st_mode & 0o001 for it in file.parents if it.is_relative_to(folder))

    if exposed := [
        it.relative_to(folder) for it in files if it.stat().st_mode & 0o004 and can_enter(it)
    ]:
        raise Bug(
            f"any local user can read the payment in {len(exposed)} files, such as {exposed[0]}"
        )


main(check)
