# test: a_standby_takes_over_from_an_agent_whose_disk_hangs
#   bug: sql-6
"""No standby takes over from an agent whose disk hangs, and that agent's /readyz goes on
succeeding.

A preloaded library makes the active agent's syncs block once a file exists, as a dead volume does.
The standby is on the same machine, with the same configuration, and its syncs work. Needs a C
compiler.

The control hangs the whole agent with SIGSTOP instead.
"""

import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from common import BIN, CONTROL, Bank, ended, free_port, need, pay, status, until, verdict

HANG = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (access(getenv("DISK_HANGS"), F_OK) == 0) usleep(100000);
    return syscall(SYS_fdatasync, file);
}
"""


def is_ready(port):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{port}/readyz", timeout=1)
            .status
            == 200
        )
    except OSError:
        return False


def start_agent(name, **variables):
    port, config = free_port(), net.host / f"{name}.toml"
    config.write_text(
        re.sub(
            r'metrics = ".*"',
            f'metrics = "127.0.0.1:{port}"',
            (net.host / "ledger-0-0.toml").read_text(),
        )
    )
    command = [
        BIN,
        "postgres",
        "agent",
        "--config",
        config,
        "--url-file",
        net.host / "keys/ledger-0-0.url",
    ]
    with open(net.root / f"{name}.err", "w") as log:
        net.children.append(subprocess.Popen(command, env=os.environ | variables, stderr=log))
    return net.children[-1], port


with Bank() as net:
    london, frankfurt = net.db
    library, flag = net.root / "hang.so", net.root / "disk-hangs"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=HANG, text=True, check=True
    )
    net.run("nodes", "stop", "ledger/0/0")
    active, active_port = start_agent("active", LD_PRELOAD=str(library), DISK_HANGS=str(flag))
    need(until(lambda: is_ready(active_port)), "the agent did not start")
    need("hang.so" in Path(f"/proc/{active.pid}/maps").read_text(), "the library was not loaded")
    standby, standby_port = start_agent("standby")
    need(
        until(lambda: "stands by" in (net.root / "standby.err").read_text()),
        "the standby did not start",
    )
    pay(frankfurt, "before", "london")
    need(ended(frankfurt), "the first payment")

    active.send_signal(signal.SIGSTOP) if CONTROL else flag.touch()
    began = time.time()
    time.sleep(2)
    pay(frankfurt, "after", "london")
    goes_on = ended(frankfurt, 60)
    print(
        f"after {time.time() - began:.0f} s the payment is {status(frankfurt, 'after')}; /readyz "
        f"of the hung agent: {is_ready(active_port)},",
        f"of the standby: {is_ready(standby_port)}; health exits with "
        f"{net.run('health', check=False).returncode}",
    )
    active.kill()
    verdict(goes_on, "the standby did not take over from an agent that makes no step")
