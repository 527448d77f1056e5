# test: a_flood_on_the_metrics_port_ends_no_replica
#   bug: power-9
"""power-9. A caller with no key opens connections to a replica's metrics port, and leaves a request's headers unfinished on each.
Nothing limits them: they pin 400 KB each, and take the files that the store needs. CONTROL=1 sends the same to the replica's main port."""

import resource, socket, tomllib
from lab import *

FILES = 4096  # the hard limit of the nodes
resource.setrlimit(resource.RLIMIT_NOFILE, (FILES + 500,) * 2)
with Lab() as net:
    os.environ["LD_PRELOAD"] = ""  # no model of the disk is needed
    net.start(*SMALL)
    pid, config = net.pid("ledger/0/0"), tomllib.loads(read(net.host / "ledger-0-0.toml"))
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (FILES, FILES))
    host, port = config["listen" if os.environ.get("CONTROL") else "metrics"].rsplit(":", 1)
    megabytes = lambda: int((read(f"/proc/{pid}/statm") or "0 0").split()[1]) // 256
    before, peak, callers, bugs = megabytes(), 0, [], []
    for number in range(FILES + 50):
        try:
            callers.append(caller := socket.create_connection((host, int(port)), timeout=3))
            if number < 2500: caller.sendall(b"GET /metrics HTTP/1.1\r\nX: " + b"a" * 400_000)
        except OSError: pass
        peak = max(peak, megabytes())
    net.pay(), net.run("status", "london/frankfurt/0", check=False)
    if peak - before > 768: bugs.append(f"the replica grew from {before} to {peak} MB")
    if until(lambda: not megabytes(), 20): bugs.append("the replica ended: " + next((it for it in net.log("ledger-0-0").splitlines() if "Too many open" in it and "accept" not in it), net.log("ledger-0-0")[-300:])[-250:])
    print(before, "MB before, and at most", peak)
verdict(bugs)
