# test: an_id_that_both_branches_of_a_fork_gave_out_gets_neither_outcome
"""Before its recovery, each branch of london's fork gives one id to a payment of its own.

That id is refused. Each payer still gets the truth with the bytes or the digest of its message, and
the id of a payment from before the fork holds.
"""

import re

from definite import command, route
from fixture import Bug, Disks, Network, expect, main, need, until
from tidewater import Problem

EXACT_ID = r"(london/frankfurt|0/1)/\d+~[0-9a-f]{16}"


def expect_problem(kind, ask, message):
    try:
        raise Bug(f"{message} gets {ask(message)}")
    except Problem as problem:
        expect(problem.kind == kind, f"{message} gets {problem}")


def check():
    net = Network.local("reference,reference", replicas=1, recovery_delay=0)
    london, kept = Disks(net.root, 0), []

    def pay(account):
        return net.client().pay(net.account(0, account), "frankfurt/1", "5", "EUR")

    def notify(text):
        ends = "--from", "london/1", "--to", "frankfurt/1"
        net.run("send", "notice", *ends, "--text", text, "--wait", "--timeout", 120)

    def prove_from_source(message):
        return net.run("proof", message, "--from-source", "-o", "source.proof", check=False)

    shared = net.pay("london/1", "frankfurt/1", 1, "--wait", "--timeout", 120)
    london.snapshot()
    lost = pay(2)
    net.client().wait(lost)
    notify("abandoned")
    london.fork(meanwhile=lambda: kept.append(pay(3)))
    name, client = str(lost.id), net.client()
    need(str(kept[0].id) == name, f"{kept[0].id} has a new number")
    early = str(command(net, "status", name))
    expect("cannot tell which" in early, f"before the adoption, {name} gets {early}")

    london.be_adopted(1)
    expect(client.wait(kept[0]).refused is None, "the kept payment has no outcome")
    for ask in client.wait, client.proof, client.reported_status:
        expect_problem("ambiguous", ask, name)
        expect_problem("number-reused", ask, lost)
    expect(client.proof(kept[0]).receipts, "the kept payment has no proof")
    expect(client.reported_status(kept[0]).stage == "applied", "the kept payment has no status")

    exact = until("the kept id", lambda: re.search(EXACT_ID, str(command(net, "status", name))))[0]
    expect(exact.endswith(kept[0].exact_id().digest), f"{exact} is not the kept payment")
    for message in exact, shared:
        expect(command(net, "status", message)["stage"] == "applied", f"{message} has no outcome")
        expect(command(net, "proof", message)["outcome"] == "delivered", f"{message} has no proof")
        expect(client.wait(message).refused is None, f"Python has no outcome of {message}")

    notify("kept")
    notices = [it["message"] for it in route(net, "/v1/ledgers/1/accounts/1/notices")["items"]]
    expect(notices[1:] == [f"{notices[0]}@1"], f"the two branches' notices are {notices}")

    # Only frankfurt knows where the branches part, so without it a proof needs the digest.
    until("london's proof", lambda: prove_from_source(shared).code == 0)
    net.run("nodes", "stop", "ledger/1/0")
    exact = until(
        "an id with a digest", lambda: re.search(EXACT_ID, prove_from_source(shared).text)
    )
    expect("does not answer" in exact.string, f"without frankfurt, {shared} gets {exact.string}")
    until("london's proof alone", lambda: prove_from_source(exact[0]).code == 0)


main(check)
