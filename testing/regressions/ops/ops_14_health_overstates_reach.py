"""`health` says that a ledger's history reaches back to block 1, although it has pruned messages
that a successor needs.

It shows the blocks' reach, and a small payment takes far more room in its lane than in its block.
Needs pynacl.

--control: `keep_bytes` has its default, which this traffic does not outgrow.
"""

from common import CONTROL, FORGETFUL, main, need, until


def play(net):
    net.start(
        replicas=(1, 1),
        top="retention_s = 1\n" + "keep_bytes = 100_000_000" * (not CONTROL),
        parameters=FORGETFUL["parameters"],
    )
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    for _ in range(300):
        net.pay_batch(0, 1)
    # A lane is pruned only up to the end of a file of headers, so these payments fill one.
    for _ in range(0 if CONTROL else 2000):
        if len(list(net.data(0, 0).glob("store/history-*"))) > 1:
            break
        net.pay("london/1", "frankfurt/1", 1)
    for _ in range(450):
        net.pay_batch(0, 1)
    need(net.pays("london", "frankfurt", 120), "the lane did not drain")
    need(
        CONTROL or until(lambda: net.json("health", "--lane", "london/frankfurt")["oldest"], 30),
        "nothing was pruned",
    )
    reaches = net.json("health", check=False)["reach"][0]["height"] == 1
    net.show("health")
    is_gone = bool(net.json("health", "--lane", "london/frankfurt")["oldest"])
    return ["london's history is said to reach back to block 1, and payments are gone"] * (
        reaches and is_gone
    )


main(play)
