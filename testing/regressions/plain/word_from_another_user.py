#!/usr/bin/env python3
# test: as_root::a_replica_takes_the_word_of_another_user_whatever_the_umask
#   bug: ledger-30
"""ledger-30: a replica that runs as its own user, as under the shipped systemd unit, ignores the word of a root whose umask is 027 or 077.

Replica 0 has lost its disk and replica 3 is down. It needs root. --control gives the word with umask 022.
"""

import shutil

from lib import *

USER = 65534
os.geteuid() == 0 or failed("it needs root")
with Net() as net:
    net.start(*SMALL)
    net.run("nodes", "stop", "ledger/0/3")
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(net.host / "data/ledger-0-0")
    net.chown(USER)
    program, config = shutil.copy(common.BIN, net.root), net.host / "ledger-0-0.toml"
    with open(net.root / "replica.log", "w") as log:
        net.children.append(subprocess.Popen([program, "replica", "--config", config], user=USER, group=USER, extra_groups=[], umask=0o077, stdout=log, stderr=log))
    asks = lambda: "--vote-without-log" in net.run("health", check=False).stdout
    until(asks) or failed("health did not ask for the word: " + (net.root / "replica.log").read_text()[-1000:])
    tell = lambda **how: subprocess.run([program, "replica", "--config", config, "--vote-without-log"], capture_output=True, text=True, **how)
    first = tell(umask=0o022 if CONTROL else 0o027)
    if first.returncode != 0:
        print("as root with umask 027:", first.stderr.strip())
        print("then with umask 022:", tell(umask=0o022).stderr.strip())
        print("then as the replica's user:", tell(user=USER, group=USER, extra_groups=[]).stderr.strip())
        verdict(False, f"a waiting replica did not take its operator's word. It still asks for it: {asks()}")
    paid = net.run("send", "transfer", "--from", "0/9", "--to", "1/9", "--amount", "1", "--timeout", "40", check=False)
    verdict(paid.returncode == 0, "it looked for a ledger that stands after its operator's word")
