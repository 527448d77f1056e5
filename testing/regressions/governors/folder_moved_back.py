# test: a_data_folder_that_is_moved_back_does_not_show_that_nothing_is_lost
"""P104: `restore` must not say "has lost nothing" when a payment with a receipt is in no store.

Replica 2 gets a new data folder, and its old one is kept. Replica 3 is down during a payment. The
three folders with that payment are lost, and the operator moves the old one back.
--control copies it back.
"""

import shutil

from ops import CONTROL, main, need, until


def play(net):
    net.start()
    data = [net.host / f"data/ledger-0-{it}" for it in range(4)]

    def await_seals():
        need(until(lambda: all((it / "store/seal").exists() for it in data)), "the seals")

    await_seals()
    net.run("nodes", "stop", "ledger/0/2")
    old = data[2].rename(net.root / "old-volume")
    net.run("nodes", "start", "ledger/0/2")
    await_seals()
    net.run("nodes", "stop", "ledger/0/3")
    need(net.pays("london", "frankfurt", 60), "the payment")
    net.run("nodes", "stop", "ledger/0/0..2")
    for folder in data[:3]:
        shutil.rmtree(folder)
    (shutil.copytree if CONTROL else shutil.move)(old, data[2])
    done = net.show("restore", "--ledger", "london")
    need(done.returncode == 0, "the restore")
    return ["a payment is lost, and restore denies it"] * ("has lost nothing" in done.stdout)


main(play)
