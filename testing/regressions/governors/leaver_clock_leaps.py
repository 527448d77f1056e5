# test: a_leap_of_a_leavers_clock_erases_no_key
#   bug: known-19
# test: a_restart_keeps_no_leavers_key_alive
#   arguments: --restart
#   bug: known-19
"""London is down, so a leaver must keep its key until the handover deadline. Its clock leaps eight days, and it is restarted with that clock.
It must still have the key, and erase it once london has handed over. It needs `cc`.

--restart: the clock is right, and the leaver is stopped for the whole of a deadline of 60 s. It must then erase its key without running for another."""

import subprocess

from ops import BIN, main, need, os, stop, sys, time, until

CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access("leap", F_OK)) time->tv_sec += 8 * 86400;
    return result;
}"""
DEADLINE = 60


def remove_the_leaver(net):
    """Validator 3 is down, so frankfurt's handover shows that the leaver knows of the change."""
    net.run("nodes", "stop", "ledger/0/0..3", "validator/3")
    net.run("committee", "candidate", "validator/4")
    net.run("committee", "propose", "next.toml", "--remove", "validator/0", "--add", "validator-4.member")
    net.run("committee", "approve", "next.toml", "--key", *map(net.vote_key, range(4)))
    frankfurt = lambda: net.json("committee", "show", check=False).get("ledgers", [{}] * 2)[1]
    need(until(lambda: (it := frankfurt()).get("epoch") == 1 and it.get("outstanding") == [], 120), "frankfurt's handover")


def start_with_the_clock(net):
    command = [BIN, "validator", "--config", net.host / "validator-0.toml"]
    net.children.append(subprocess.Popen(command, cwd=net.root, env={**os.environ, "LD_PRELOAD": str(net.root / "clock.so")}))
    return net.children[-1]


def leap(net):
    net.start()
    subprocess.run("cc -shared -fPIC -x c -o clock.so -".split(), input=CLOCK.encode(), cwd=net.root, check=True)
    is_erased = lambda: not net.vote_key(0).exists()
    net.run("nodes", "stop", "validator/0")
    leaver = start_with_the_clock(net)
    remove_the_leaver(net)
    (net.root / "leap").touch()
    if until(is_erased, 5):
        return ["a leap of its clock made a leaver erase its key"]
    stop(leaver), start_with_the_clock(net)
    if until(is_erased, 10):
        return ["a leaver that started with a clock far ahead erased its key"]
    (net.root / "leap").unlink()
    net.run("nodes", "start", "ledger/0/0..3")
    need(net.settled(), "london's handover")
    return ["the leaver kept its key after every handover"] * (not until(is_erased, 90))


def restart(net):
    net.start("--handover-deadline", DEADLINE)
    remove_the_leaver(net)
    net.run("nodes", "stop", "validator/0")
    time.sleep(DEADLINE)
    end = time.time() + DEADLINE
    net.run("nodes", "start", "validator/0")
    is_erased = until(lambda: not net.vote_key(0).exists(), end - time.time() - 1)
    return ["a restart gave a leaver's key another deadline"] * (not is_erased)


main(restart if "--restart" in sys.argv else leap)
