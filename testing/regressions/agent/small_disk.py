# test: as_root::open::an_agents_own_disk_does_not_decide_how_much_history_its_database_keeps
#   needs: mounts
#   fails with: it keeps less than its own small disk holds
"""An agent has its files on a disk of 64 MiB, and its database has a large one.

The default of `keep_bytes` should follow the database's disk, which holds the history.
"""

import re
import shutil
import tomllib

from fixture import Network, at_exit, execute, expect, main, until

AGENT = "ledger/0/0"
DISK_BYTES = 64 << 20


def check():
    net = Network.local("postgres,reference", replicas=1)
    net.stop(AGENT)
    disk, config = net.root / "small", net.config(AGENT)
    disk.mkdir()
    execute("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", disk)
    at_exit(lambda: execute("umount", "--lazy", disk))
    moved = shutil.copy(net.host / tomllib.loads(config.read_text())["last_signed"], disk)
    setting = f'last_signed = "{moved}"'
    config.write_text(re.sub(r"(?m)^last_signed = .*", setting, config.read_text()))
    old_log = len(net.log(AGENT))
    net.start(AGENT)
    found = until("its default", lambda: re.search(r"keep_bytes=(\d+)", net.log(AGENT)[old_log:]))
    expect(int(found[1]) > DISK_BYTES, f"it keeps less than its own small disk holds: {found[1]}")


main(check, mounts=True)
