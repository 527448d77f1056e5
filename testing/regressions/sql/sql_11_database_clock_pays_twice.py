# test: no_send_of_a_backup_leaves_twice_if_the_databases_clock_is_ahead
#   bug: sql-4
"""Q105: sends that waited in the backup leave twice if the database's clock is ahead of its
agent's.

The server's clock is ten minutes ahead, which a preloaded library arranges, and nothing
reports. The backup is newer than that, as a promoted asynchronous standby is, and has more
waiting sends than one step takes. Needs a C compiler.

The control has a right clock.
"""

import os
import subprocess

from common import CONTROL, Bank, Server, balance, ended, need, one, pay, sql, verdict

AHEAD = """
#include <sys/time.h>
#include <time.h>
int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    now->tv_sec = exact.tv_sec + SECONDS, now->tv_usec = exact.tv_nsec / 1000;
    return 0;
}
"""


def start(server):
    os.environ["LD_PRELOAD"] = str(library)
    server.start()
    del os.environ["LD_PRELOAD"]


with Bank() as net:
    london, frankfurt = net.db
    library = net.root / "ahead.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DSECONDS={0 if CONTROL else 600}", "-xc", "-", "-o", library],
        input=AHEAD,
        text=True,
        check=True,
    )
    opening = balance(london, "0"), balance(frankfurt, "7")
    primary, backup = Server(net, "primary", london.port), Server(net, "backup", london.port)
    net.run("nodes", "stop", "ledger/0/0")
    primary.copy_of(london.root), net.run("nodes", "stop", "database/0"), start(primary)
    net.run("nodes", "start", "ledger/0/0")
    pay(london, "probe", "frankfurt", recipient="9", sender="1")
    need(ended(london), "the first payment")
    print("health exits with", net.run("health", check=False).returncode)

    net.run("nodes", "stop", "ledger/0/0")
    sql(
        london.app,
        """select count(id) from ledger.pay_many(array(
           select tidewater.request('salary ' || n, '0', 'frankfurt', '7', 'EUR', 1, 'salary ' || n)
           from generate_series(1, 3000) n))""",
    )
    backup.copy_of(london.root)
    net.run("nodes", "start", "ledger/0/0")
    need(ended(london) and balance(frankfurt, "7") - opening[1] == 3000, "the payments")

    primary.crash(), start(backup)
    net.await_loss()
    net.replay(london)
    need(ended(london), "the sends did not end")
    arrivals = one(frankfurt.app, "select count(*) from tidewater.received where recipient = '7'")
    print(
        f"3,000 sends of 1.00: arrivals {arrivals};",
        f"debited {opening[0] - balance(london, '0')}; credited "
        f"{balance(frankfurt, '7') - opening[1]}",
    )
    verdict(
        arrivals == opening[0] - balance(london, "0") == 3000, "sends from the backup left twice"
    )
