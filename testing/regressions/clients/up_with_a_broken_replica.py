# test: up_resumes_although_one_replica_cannot_start
#   bug: clients-43
"""clients-43: `up` does not resume while one of a ledger's four replicas cannot start.

The replica's key file is lost. A second replica takes 8 s to start (SIGSTOP).
With --control the key is kept.
"""

from common import SMALL, Net, os, signal, subprocess, sys, time, until, verdict

with Net() as net:
    net.up(*SMALL) or sys.exit(2)
    net.down()
    if "--control" not in sys.argv:
        for key in net.host.glob("keys/ledger-0-3*"):
            key.unlink()
    up = net.spawn("up", "--json", "--http", "127.0.0.1:0")
    if "--fast" not in sys.argv:
        children = lambda: subprocess.run(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(up.pid)], capture_output=True, text=True).stdout
        end, slow = time.time() + 30, None
        while not slow and time.time() < end and up.poll() is None:
            slow = next((int(it.split()[0]) for it in children().splitlines() if "ledger-0-2.toml" in it), None)
        if slow:
            handle = os.pidfd_open(slow)
            signal.pidfd_send_signal(handle, signal.SIGSTOP)
            until(lambda: up.poll() is not None, 8)
            try:
                signal.pidfd_send_signal(handle, signal.SIGCONT)
            except ProcessLookupError:
                pass
    is_up = net.first_line(up, "up", 60) is not None
    print(net.errors()[-700:])
    verdict(is_up, "`up` stopped the whole network because one replica of four cannot start")
