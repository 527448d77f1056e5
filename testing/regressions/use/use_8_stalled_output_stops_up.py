# test: up_restarts_a_node_while_nobody_reads_its_output
#   bug: use-8
"""The terminal of `up` is paused with Ctrl-S, and then a node dies.

`up` must start that node again after a second.
--control does not pause the terminal.
"""

import os
import pty
import signal
import threading
import time

from common import CLEANUP, CONTROL, Bug, Network, main


def show(terminal):
    try:
        while os.read(terminal, 4096):
            pass
    except OSError:
        pass


def check(folder):
    os.environ["TERM"] = "xterm"
    terminal, screen = pty.openpty()
    threading.Thread(target=show, args=(terminal,), daemon=True).start()
    network = Network(folder / "net", stderr=screen)
    pay = ["send", "transfer", "--amount", "1", "--to", "frankfurt/1", "--wait", "--timeout", "20"]
    network.cli(*pay)
    if not CONTROL:
        os.write(terminal, b"\x13")
        CLEANUP.callback(os.write, terminal, b"\x11")
    time.sleep(3)
    os.kill(network.ready["pids"]["relayer/0"], signal.SIGKILL)
    paid = network.cli(*pay, check=False)
    if paid.returncode:
        raise Bug(f"the dead relayer was not started again: {paid.stderr[:100]}")


main(check)
