# test: an_old_folder_beside_read_only_keys_does_not_pass_for_current
#   needs: mounts
"""If the key's folder is read-only, an old data folder that is moved back passes for current.

Needs root, for a private mount namespace.

--control: the key's folder stays writable."""

import shutil
import time

from common import CONTROL, execute, main, need, until


def play(net):
    net.init()
    secrets, config = net.volume(net.root / "secrets"), net.host / "ledger-0-0.toml"
    for file in net.host.glob("keys/ledger-0-0.*"):
        shutil.move(file, secrets)
    config.write_text(config.read_text().replace('"keys/', f'"{secrets}/'))
    net.up()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("nodes", "stop", "ledger/0/0")
    CONTROL or execute("mount", "-o", "remount,ro", secrets)

    # The replica moves to a new disk, and later that disk fails.
    old = net.data(0).rename(net.root / "old")
    shutil.copytree(old, net.data(0))
    net.run("nodes", "start", "ledger/0/0")
    # Beside read-only keys even the newest data is a copy.
    vouch = ("vouch", "--ledger", "london")
    need(CONTROL or until(lambda: net.run(*vouch, check=False).returncode == 0, 60), "the word")
    net.pay("london/2", "frankfurt/2", 500, "--wait")
    time.sleep(6)
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(net.data(0))
    old.rename(net.data(0))
    done = net.show("restore", "--ledger", "london")
    net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: net.has_lost_blocks(0)), "health does not show the loss")
    return ['`restore` says "has lost nothing" of a ledger that has lost a delivered payment'] * (
        "has lost nothing" in done.text
    )


main(play, mounts=True)
