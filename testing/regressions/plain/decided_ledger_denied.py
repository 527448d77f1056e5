#!/usr/bin/env python3
# test: a_ledger_whose_admission_is_decided_is_not_denied
#   bug: promises-28, promises-30
"""A ledger whose admission is decided is said not to exist, until a relayer has carried the change to some ledger.

The relayer is down while madrid is admitted. --control leaves it up.
"""

from lib import *

with Net() as net:
    net.start(*SMALL)
    net.run("ledger", "candidate", "madrid")
    CONTROL or net.run("nodes", "stop", "relayer/0")
    net.change("--add-ledger", "madrid.ledger")
    time.sleep(3)
    print(net.run("committee", "show", check=False).stdout[-500:])
    said = net.run("limits", "resume", "madrid/london", *net.governors(0), "--timeout", "5", check=False)
    status, answer = net.get("/v1/ledgers/2/accounts/1")
    print(f"`limits resume` exits with {said.returncode}: {said.stderr.strip()}\nthe gateway answers {status}: {answer.get('detail')}")
    has_waited = "has yet to get the change that admits madrid" in said.stderr
    verdict("there is no ledger" not in said.stderr and status != 404 and (has_waited or CONTROL), "it looked for the denial of a ledger whose admission is decided, or a command that does not wait for it")
