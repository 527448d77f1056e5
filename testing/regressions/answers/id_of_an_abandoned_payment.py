# test: the_id_of_a_payment_that_a_fork_lost_gets_no_later_payments_outcome
"""A fork abandons a payment that never left london. After the recovery, another gets its number.

Whoever kept only the first one's id must not hear that it was applied.
"""

from definite import command, route
from fixture import Bug, Disks, Network, expect, main, need
from tidewater import TooOld


def check():
    net = Network.local("reference,reference", replicas=1, recovery_delay=0)
    london = Disks(net.root, 0)
    london.snapshot()
    net.stop("relayer/0")
    lost = [net.pay("london/1", "frankfurt/1", 500) for _ in range(3)]
    unsent = net.client().pay(net.account(0, 4), "frankfurt/1", "5", "EUR")
    london.fork()
    london.be_adopted(1)
    kept = net.pay("london/2", "frankfurt/2", 1, "--wait", "--timeout", 120)
    later = kept.partition("@")[0]
    need(later in lost, f"{later} has a new number")
    status = route(net, f"/v1/messages/{later}")
    expect(status.get("stage") != "applied", f"{later} has a later payment's outcome: {status}")

    # The last of these numbers has not been used again, and its payment will never come.
    for message in later, lost[-1]:
        for part in "", "/receipt", "/proof":
            answer = route(net, f"/v1/messages/{message}{part}")
            expect(answer.get("type") == "/problems/ambiguous", f"{message}{part} gets {answer}")
        for verb in "status", "proof":
            said = command(net, verb, message)
            expect("cannot tell which" in said.get("error", ""), f"`{verb}` says {said}")

    expect(command(net, "status", kept)["stage"] == "applied", f"{kept} has no outcome")
    expect(command(net, "proof", kept, "-o", "kept.proof")["outcome"] == "delivered", "no proof")
    verified = net.json("verify", "kept.proof")["contents"]["message"]
    by_number = kept.replace("london/frankfurt", "0/1")
    expect(verified == by_number, f"the proof of {kept} is verified as {verified}")
    client = net.client()
    paid = str(client.pay(net.account(0, 3), "frankfurt/3", "1", "EUR").id)
    expect(str(client.wait(paid).message) == paid, f"Python's outcome of {paid} has another id")
    try:
        raise Bug(f"the abandoned {unsent.id} gets {client.wait(unsent)}")
    except TooOld:
        pass


main(check)
