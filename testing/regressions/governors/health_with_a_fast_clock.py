# test: health_calls_no_ledger_halted_because_its_callers_clock_is_ahead
#   bug: callers-clock
"""`health` runs on a machine whose clock is an hour ahead.

--control: its clock is right.
"""

import json
import os
import subprocess

from ops import BIN, CONTROL, main, need, until

FAST_CLOCK = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
    return result;
}"""


def play(net):
    def has_seen_blocks():
        done = subprocess.run([BIN, "health", "--json"], cwd=net.root, env=env, capture_output=True)
        ledgers = json.loads(done.stdout).get("ledgers", [])
        seen.extend(it for it in ledgers[:1] if it["height"])
        return len({it["height"] for it in seen}) >= 3

    net.start()
    seen, library = [], str(net.root / "clock.so")
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
    subprocess.run(compiler, input=FAST_CLOCK, check=True)
    env = os.environ | ({} if CONTROL else {"LD_PRELOAD": library})
    need(until(has_seen_blocks, 120), "three of london's blocks")
    return ["a ledger that makes blocks is not live"] * (not any(it["live"] for it in seen))


main(play)
