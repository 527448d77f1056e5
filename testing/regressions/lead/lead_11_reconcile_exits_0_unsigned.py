# test: reconcile_fails_if_it_signs_nothing
"""`recovery reconcile` exits with 0 although it signed nothing, and the restored ledger still sends
no transfer.

--control: the peer runs.
"""

from common import CONTROL, main


def play(net):
    net.start()
    net.run("backup", "monday")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.lose_and_restore(0, "monday")
    net.order(0, "plan.toml")
    CONTROL or net.run("nodes", "stop", net.nodes(1))
    done = net.sign("reconcile", "plan.toml", 0, "--timeout", 5, run=net.show)
    return ["`reconcile` signed nothing, and exited with 0"] * (
        done.returncode == 0 and "Nothing was signed" in done.text
    )


main(play)
