# test: up_goes_on_when_it_cannot_print
#   bug: power-10
"""power-10. `up > FILE 2>&1`, with FILE on a full disk and the data on a sound one. CONTROL=1 puts only standard error there."""

import subprocess
from lab import *

with Lab() as net, open("/dev/full", "w") as full:
    os.environ["LD_PRELOAD"] = ""  # no model of the disk is needed
    out = subprocess.DEVNULL if os.environ.get("CONTROL") else full
    net.children.append(up := subprocess.Popen([common.BIN, "up", "--http", "127.0.0.1:0", *SMALL], cwd=net.root, stdout=out, stderr=full))
    until(lambda: up.poll() is not None or net.pay(timeout=5)) or failed("no payment")
    until(lambda: up.poll() is not None, 15)
    verdict([f"`up` ended with {up.poll()}, and all its nodes with it, because it could not print"] * (up.poll() is not None))
