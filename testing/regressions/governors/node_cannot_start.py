# test: up_outlasts_a_node_that_cannot_be_started
#   bug: governors-19
"""`up` goes on when one node cannot be started for a moment.

The program's file is away for three seconds, as during an upgrade, and one validator dies meanwhile. --control: the file stays."""

import os
import signal

import ops
from ops import CONTROL, main, need, shutil, subprocess, time, until


def play(net):
    net.start()
    net.down()
    program = shutil.copy(ops.BIN, net.root / "tidewater")
    with open(net.root / "up.out", "w") as out, open(net.root / "up.err", "w") as err:
        up = subprocess.Popen([program, "up", "--json", "--http", "127.0.0.1:0"], cwd=net.root, stdout=out, stderr=err)
    net.children.append(up)
    need(net.first_line(up, "up"), "up")
    victim = net.pid("validator/0")
    if not CONTROL:
        os.unlink(program)
    os.kill(victim, signal.SIGKILL)
    time.sleep(3)
    if not CONTROL:
        shutil.copy(ops.BIN, program)
    if up.poll() is not None:
        print((net.root / "up.out").read_text().splitlines()[-1])
        return ["one node could not be started for a moment, and `up` ended with all the others"]
    return ["validator/0 was not started again"] * (not until(lambda: net.pid("validator/0") not in (None, victim), 20))


main(play)
