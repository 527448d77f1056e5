#!/usr/bin/env python3
# test: a_node_is_dead_when_nodes_stop_returns
#   bug: nodes-stop
"""`nodes stop` must not report a node as stopped while it runs, because `up` has started it and has not yet written down its process id.

The script holds `up` in that state: it pauses `up`, and takes the node out of the file of process ids.
"""

from lib import *

with Net() as net:
    net.start(*SMALL)
    pid, file = net.pid("validator/3"), net.host / "run/pids.toml"
    net.process.send_signal(signal.SIGSTOP)
    try:
        file.write_text("".join(line for line in file.read_text().splitlines(True) if "validator/3" not in line))
        net.pid("validator/3") is None or failed("the process id is still listed")
        command = net.spawn("nodes", "stop", "validator/3", name="stop")
        until((net.host / "run/validator-3.stopped").exists) or failed("the stop was not asked for")
        is_early = until(lambda: command.poll() is not None, 2)
    finally:
        net.process.send_signal(signal.SIGCONT)
    command.wait(60) == 0 or failed("`nodes stop` failed")
    verdict(not is_early and not Path(f"/proc/{pid}").exists(), f"`nodes stop` returned {'before' if is_early else 'after'} the node had ended")
