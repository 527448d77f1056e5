# test: a_candidate_that_lost_its_number_does_not_fail_its_hosts_backup
#   bug: aops-3
"""A host has the candidate madrid, and another operator's ledger is admitted under its number.
The host's other ledgers must still be backed up and restored.

madrid's replicas run, and so learn of that admission. Both commands are tried with
its file, and without it. --control: nobody is admitted.
"""

import shutil

from common import CONTROL, main, need, until


def failures(net, when, folder):
    runs = [net.show("backup", folder), net.show("restore", "sunday")]
    return [f"{when}, `{it.args[1]}` fails" for it in runs if it.returncode]


def play(net):
    net.start(replicas=(1, 1))
    own = shutil.ignore_patterns("data", "run", "logs")
    shutil.copytree(net.root / ".tidewater", net.root / "other", ignore=own, symlinks=True)
    net.run("ledger", "candidate", "lisbon", "--dir", "other")
    net.run("ledger", "candidate", "madrid")
    net.run("backup", "sunday")
    if not CONTROL:
        net.run("committee", "propose", "next.toml", "--add-ledger", "lisbon.ledger")
        net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
        notice = ["send", "notice", "--from", "london/1", "--to", "2/1", "--file", "topology.toml"]
        need(until(lambda: net.run(*notice, check=False).returncode == 0, 120), "london's lane")
        need(until(lambda: any(net.host.glob("data/ledger-2-*/admission")), 120), "the admission")
    net.down()
    bugs = failures(net, "with the other's admission", "monday")
    for file in net.host.glob("data/ledger-2-*/admission"):
        file.unlink()
    return bugs + failures(net, "without an admission", "tuesday")


main(play)
