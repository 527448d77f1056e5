# test: a_corrected_clock_erases_no_leavers_key
#   bug: ucore-3
"""While frankfurt is down, a validator whose clock is eight days slow is replaced. Its operator
sets the clock and restarts it. With another validator down, frankfurt's handover needs its key.
"""

import os
import subprocess

from ops import BIN, main, need, stop, until

SLOW_CLOCK = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 8 * 86400;
    return result;
}"""


def play(net):
    net.start("--replicas", 1)
    net.run("nodes", "stop", "validator/0")
    log, library = net.root / "slow.log", str(net.root / "clock.so")
    subprocess.run(
        [*["cc", "-shared", "-fPIC", "-x", "c", "-", "-o"], library], input=SLOW_CLOCK, check=True
    )
    env = os.environ | {"LD_PRELOAD": library}
    with log.open("w") as out:
        command = [BIN, "validator", "--config", net.host / "validator-0.toml"]
        slow = subprocess.Popen(command, env=env, stdout=out, stderr=out)
    try:
        net.run("nodes", "stop", "validator/1")
        need(net.pays("frankfurt", "london", 90), "a payment with the slow validator's vote")
        net.run("nodes", "start", "validator/1")
        net.run("committee", "candidate", "validator/4")
        net.run("nodes", "stop", "ledger/1/0")
        net.change("--remove", "validator/0", "--add", "validator-4.member")
        need(until(lambda: "the committee has changed" in log.read_text(), 90), "the change")
        until((net.host / "keys/validator-0.vote.key.left-at").exists, 30)
    finally:
        stop(slow)
    net.run("nodes", "stop", "validator/1")
    net.run("nodes", "start", "validator/0")
    if until(lambda: not (net.host / "keys/validator-0.vote.key").exists(), 10):
        return ["a leaver erased its key seconds after the change"]
    net.run("nodes", "start", "ledger/1/0")
    return ["frankfurt stands"] * (not until(lambda: net.pays("frankfurt", "london", 30), 120))


main(play)
