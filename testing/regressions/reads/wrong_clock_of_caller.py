# test: health_and_status_do_not_depend_on_the_clock_of_their_caller
"""`health` and `status` run on a machine whose clock is an hour fast, or an hour slow."""

import json
import os
import time

from fixture import Network, execute, expect, main, until, within

LIBRARY = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT;
    return result;
}
"""


def check():
    net = Network.local(replicas=1)
    (net.root / "clock.c").write_text(LIBRARY)

    def caller(shift):
        library = net.root / f"clock{shift}.so"
        execute("cc", "-shared", "-fPIC", f"-DSHIFT={shift}", "-o", library, net.root / "clock.c")
        env = {**os.environ, "LD_PRELOAD": str(library)}
        return lambda *words: json.loads(net.run(*words, "--json", check=False, env=env).stdout)

    fast, slow = caller(3600), caller(-3600)
    until("a healthy network", lambda: net.run("health", check=False).code == 0)
    is_live = within(30, lambda: [it["live"] for it in fast("health")["ledgers"]] == [True, True])
    expect(is_live, "a fast clock makes live ledgers look stalled")

    net.stop("relayer/0")
    began = time.time()
    message = net.pay("london/1", "frankfurt/2", 5)
    for ask in fast, slow:
        has_aged = within(30, lambda ask=ask: (ask("health")["lanes"][0]["oldest_ms"] or 0) >= 5000)
        expect(has_aged, "a payment that waits gets no older")
        age_ms = ask("health")["lanes"][0]["oldest_ms"] or 0
        expect(age_ms <= (time.time() - began + 2) * 1000, f"it is said to be {age_ms} ms old")
        is_explained = within(30, lambda ask=ask: cause(ask("status", message)) == "relayer")
        expect(is_explained, f"the cause is wrong: {ask('status', message)}")
        times = [it["time_ms"] / 1000 for it in ask("status", message)["timeline"]]
        expect(all(began - 2 <= it <= time.time() + 2 for it in times), f"wrong times: {times}")


def cause(status):
    return (status.get("waiting") or {}).get("cause")


main(check)
