# test: as_root::open::an_agents_own_disk_does_not_decide_how_much_history_its_database_keeps
#   needs: mounts
#   fails with: it keeps less than its own small disk holds
"""An agent has its files on a disk of 64 MiB, and its database has a large one.

The default of `keep_bytes` should follow the database's disk, which holds the history.
"""

import re

from fixture import Network, at_exit, execute, expect, main, until

AGENT = "ledger/0/0"
DISK_BYTES = 64 << 20


def check():
    net = Network.init(replicas=(1, 1), tables='[ledger.0]\nkind = "postgres"\n')
    disk = net.root / "small"
    disk.mkdir()
    execute("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", disk)
    at_exit(lambda: execute("umount", disk))
    config = net.config(AGENT)
    settings = re.sub(r"(?m)^last_signed.*\n", "", config.read_text())
    config.write_text(f'last_signed = "{disk}/last-signed"\n{settings}')
    net.up()
    found = until("its default", lambda: re.search(r"keep_bytes\D+(\d+)", net.log(AGENT)))
    expect(int(found[1]) > DISK_BYTES, f"it keeps less than its own small disk holds: {found[1]}")


main(check, mounts=True)
