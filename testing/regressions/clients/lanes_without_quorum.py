# test: lanes_names_a_ledger_without_a_quorum
#   bug: clients-30
"""`lanes` never sums up as if it knew the lanes of a ledger that has no quorum. `--control` keeps the quorum."""

import sys

from common import SMALL, Net, until, verdict

with Net() as net:
    if not net.up(*SMALL):
        sys.exit(2)
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    for _ in range(3):
        net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", "1")
    summary = lambda: (net.run("lanes", check=False).stdout.splitlines() or [""])[-1]
    if not until(lambda: "3 waiting" in summary(), 60):
        sys.exit(2)
    net.run("nodes", "stop", "ledger/0/0..0" if "--control" in sys.argv else "ledger/0/0..1")
    print(net.run("lanes", check=False).stdout)
    said = [summary() for _ in range(3)]
    print(*said, sep="\n")
    is_wrong = any(" 0 waiting" in it and "london" not in it for it in said)
    verdict(not is_wrong, "three payments wait, and `lanes` says 0 waiting and names no silent ledger")
