# test: a_sealers_fast_clock_does_not_hide_a_halted_chain
#   arguments: --fast-sealer
# test: a_chain_with_a_slow_clock_is_named_and_still_paid_by_a_busy_source
#   arguments: --slow-chain
"""One clock of a chain's ledger is wrong. It needs anvil and `cc`."""

import os
import signal
import sys

from fixture import Network, at_exit, execute, expect, folder, main, until, within

# Only a process with the word WHO in an argument sees the other time.
CLOCK = """
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long offset;
__attribute__((constructor)) static void start(int count, char **words) {
    while (count--) if (strstr(words[count], getenv("WHO"))) offset = atol(getenv("OFFSET_S"));
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += offset;
    return result;
}"""


def start(who, offset_s):
    library = folder() / "clock.so"
    execute("cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-", input=CLOCK)
    os.environ.update(LD_PRELOAD=str(library), WHO=who, OFFSET_S=str(offset_s))
    return Network.local("evm,reference", replicas=1)


def london(net):
    return net.json("health", check=False)["ledgers"][0]


def fast_sealer():
    net = start("ledger-0-0.toml", 3600)
    until("a live chain", lambda: london(net)["live"])
    chain = net.pid("chain/0")
    os.kill(chain, signal.SIGSTOP)
    at_exit(lambda: os.kill(chain, signal.SIGCONT))
    expect(within(120, lambda: not london(net)["live"]), "a halted chain is called live")


def slow_chain():
    """The courier waits for no checkpoint that is more than a minute ahead."""
    net = start("--hardfork", -70)
    before, message = net.balance("london/1"), net.pay("frankfurt/1", "london/1", 1)
    said = set()

    def has_arrived():
        net.pay("frankfurt/1", "london/1", 1)
        if "late" not in said and "Late lanes" in net.run("health", check=False).text:
            said.add("late")
        if "clock" not in said and "s clock is" in net.run("status", message, check=False).text:
            said.add("clock")
        return net.balance("london/1") > before

    expect(within(200, has_arrived), "nothing arrives from a busy source")
    expect(said == {"late", "clock"}, f"`health` and `status` have said only {said}")


main(fast_sealer if "--fast-sealer" in sys.argv else slow_chain)
