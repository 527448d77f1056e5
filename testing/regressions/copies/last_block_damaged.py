# test: a_lone_replica_goes_on_when_its_last_block_and_its_mirror_are_damaged
"""A replica is killed at successive syncs of a block, so also between its vote, its commit and its
proof. Its store's last block is then damaged, which looks like a write that the crash cut short,
and so is its mirror's first block. It must go on without a word, and with its payment.
"""

import os

from fixture import Network, execute, expect, main, need, stop, until, within

NAME = "ledger/0/0"
# A start takes fewer syncs than the first of these, and a block fewer than there are of them.
KILLS = range(40, 48)


def flip(file, at):
    with open(file, "r+b") as blocks:
        contents = blocks.read()
        at = len(contents.rstrip(b"\0")) - 1 if at is None else at
        blocks.seek(at)
        blocks.write(bytes([contents[at] ^ 1]))


def check():
    net = Network.init(replicas=(1, 1))
    folders = [net.data(NAME) / "store", net.root / "mirror"]
    folders[1].mkdir()
    net.config(NAME).write_text(f'mirror = "{folders[1]}"\n' + net.config(NAME).read_text())
    net.up()
    net.await_ready()
    net.pay("london/1", "frankfurt/1", 5, "--wait")
    paid = net.balance("london/1")
    net.stop(NAME)
    library = net.root / "kill.so"
    execute("cc", "-shared", "-fPIC", "-o", library, "../governors/kill_at_sync.c")
    command = "replica", "--config", net.config(NAME)

    def is_repaired():
        return net.is_ready(NAME) and not any(any(it.glob("damaged-*")) for it in folders)

    for sync in KILLS:
        killer = {"LD_PRELOAD": str(library), "KILL_AT_SYNC": str(sync)}
        need(net.run(*command, check=False, env=os.environ | killer).code < 0, "the kill")
        flip(max(folders[0].glob("blocks-*[0-9]")), None)
        flip(min(folders[1].glob("blocks-*[0-9]")), 100)
        replica = net.spawn(*command, name="replica")
        expect(within(120, is_repaired), f"it does not go on after a kill at sync {sync}")
        until("a balance", lambda: net.run("balance", "london/1", check=False).code == 0)
        expect(net.balance("london/1") == paid, f"a kill at sync {sync} has lost the payment")
        stop(replica)


main(check)
