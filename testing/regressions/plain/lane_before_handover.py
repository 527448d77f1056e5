#!/usr/bin/env python3
# test: a_lane_is_not_denied_before_its_destination_has_the_newcomer
#   bug: promises-14
"""promises-14: a ledger that was down during a join is said to have "no such lane", and to be short of replicas, until it has handed over.

frankfurt is down while madrid joins, and returns while the relayer is down. --control starts the relayer first.
"""

from lib import *

with Net() as net:
    net.start(*SMALL)
    resume = lambda ledger: net.run("limits", "resume", f"madrid/{ledger}", *net.governors(ledger), "--timeout", "8", check=False)
    net.run("ledger", "candidate", "madrid")
    net.run("nodes", "stop", "ledger/1/0..3")
    net.change("--add-ledger", "madrid.ledger")
    until(lambda: resume(0).returncode == 0) or failed("london never took madrid in")
    until(lambda: net.get("/v1/ledgers/2/accounts/1")[0] == 200) or failed("madrid never started")
    net.run("send", "notice", "--from", "madrid/1", "--to", "1/1", "--text", "hello")
    CONTROL or net.run("nodes", "stop", "relayer/0")
    net.run("nodes", "start", "ledger/1/0..3")
    until(lambda: all(monitor(net, f"ledger/1/{it}", "/readyz") for it in range(4))) or failed("frankfurt never came back")
    if CONTROL:
        net.settled() or failed("frankfurt never handed over")
    until(lambda: net.get("/v1/ledgers/1/accounts/1")[0] == 200) or failed("frankfurt does not answer")
    wrong, said = [], resume(1)
    if "no such lane" in said.stderr:
        wrong.append(f"`limits resume` exits with {said.returncode} and says that there is no such lane")
    waiting = net.get("/v1/messages/2/1/0")[1].get("waiting") or {}
    if "too few replicas" in waiting.get("reason", ""):
        wrong.append(f"a status blames the `{waiting['cause']}`, with too few replicas, while all four answer")
    verdict(not wrong, "; ".join(wrong) or "it looked for false answers about a ledger that has yet to take in a newcomer")
