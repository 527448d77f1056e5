# test: a_candidate_on_the_host_does_not_fail_a_restore
#   bug: ops-12
"""A candidate on the host makes `restore` exit with 1 after it has replaced the other ledgers'
stores.

The steps that must follow, and all of the result in `--json`, are then missing.

--control: the host has no candidate.
"""

import shlex
import shutil

from common import CONTROL, main, stop


def play(net):
    net.up(
        *shlex.split(
            "--ledgers 2 --replicas 1 --validators 4 --relayers 1 --accounts 40 --checkpoint-ms 200"
        )
    )
    CONTROL or net.run("ledger", "candidate", "madrid")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "monday")
    stop(net.process)
    shutil.rmtree(net.data(0))
    done = net.show("restore", "monday")
    return ["`restore` gave london its store, and exited with 1"] * (
        done.returncode != 0 and any(net.data(0).glob("store/*"))
    )


main(play)
