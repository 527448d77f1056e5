# test: a_running_replica_notices_at_once_that_its_clock_has_stepped
"""A running replica's wall clock steps an hour ahead, and back. `health` says so each time, long
before the replica's next routine question to the validators. It needs `cc`."""

import os

from fixture import BIN, Network, execute, expect, main, spawn, within
from traffic import health

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("FAST_WHILE"), F_OK)) time->tv_sec += 3600;
    return result;
}
"""


def check():
    net = Network.local("reference,reference", replicas=1)
    source, library, fast = (net.root / it for it in ("shim.c", "shim.so", "fast"))
    source.write_text(SHIM)
    execute("cc", "-shared", "-fPIC", "-o", library, source)
    net.stop("ledger/0/0")
    environment = {**os.environ, "LD_PRELOAD": str(library), "FAST_WHILE": str(fast)}
    spawn(BIN, "replica", "--config", net.config("ledger/0/0"), env=environment)
    net.await_ready()

    fast.touch()
    expect(within(25, lambda: "ledger/0/0 (3600 s fast)" in health(net)), "the step went unnoticed")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    fast.unlink()
    expect(within(25, lambda: "s fast" not in health(net)), "a right clock is called wrong")


main(check)
