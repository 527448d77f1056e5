"""A relayer that is paused while it decodes a ledger's handovers reads no more of them for four
times the pause.

It is restarted after a change of members. A preloaded library stops it once, just after one of its
later threads has read the clock, which is how the decoding begins. Needs a C compiler.

--control: it stops at its first thread's first reading.
"""

import signal
import subprocess
import time
from pathlib import Path

from common import BIN, CONTROL, main, need, say, until

PAUSE_S = 15
NODE, OWN_THREADS = "relayer-0", 7
STOP = """
#define _GNU_SOURCE
#include <dirent.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int position(void) {
    DIR *threads = opendir("/proc/self/task");
    int count = 0;
    for (struct dirent *it; (it = readdir(threads)) && atoi(it->d_name) != gettid();)
        count += it->d_name[0] != '.';
    closedir(threads);
    return count;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    static _Atomic int stops;
    static __thread int has_read;
    int result = syscall(SYS_clock_gettime, clock, time), is_first = !has_read;
    has_read = 1;
    if (is_first && position() >= OWN_THREADS && !stops++) raise(SIGSTOP);
    return result;
}
"""


def play(net):
    net.init()
    net.start_all()
    net.change("--remove", "validator/3", "--add", net.candidate(4))
    need(net.settled(), "the change of members")
    net.kill(NODE)
    for payer, payee in (("london/1", "frankfurt/2"), ("frankfurt/1", "london/2")):
        net.run("send", "transfer", "--from", payer, "--to", payee, "--amount", "1")

    library, flag = net.root / "stop.so", f"-DOWN_THREADS={0 if CONTROL else OWN_THREADS}"
    compiler = ["cc", "-shared", "-fPIC", flag, "-xc", "-", "-o", library]
    subprocess.run(compiler, input=STOP, text=True, check=True)
    config = net.host / f"{NODE}.toml"
    net.spawn(NODE, "env", f"LD_PRELOAD={library}", BIN, "relayer", "--config", config)
    status = Path(f"/proc/{net.nodes[NODE].pid}/status")
    need(until(lambda: "(stopped)" in status.read_text(), 60), "the relayer did not stop")
    time.sleep(PAUSE_S)
    net.nodes[NODE].send_signal(signal.SIGCONT)
    began = time.time()
    if until(lambda: net.lane("lane_applied", 1, 0) == net.lane("lane_applied", 0, 1) == 1, 30):
        say(f"the payments were applied {time.time() - began:.1f} s after the relayer resumed")
        return []
    return [f"after a pause of {PAUSE_S} s, a final payment waited 30 s more on a healed network"]


main(play)
