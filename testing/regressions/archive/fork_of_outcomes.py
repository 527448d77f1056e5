# test: a_credit_that_the_other_branch_of_a_fork_refuses_is_withdrawn_before_any_recovery
"""Both branches of Frankfurt apply the same messages, and only one outcome differs.

The archive is away until then, so no lane's head tells it. It is killed before its receiver
has taken the withdrawal.
"""

from fixture import Disks, Network, expect, main, until, within
from receiver import Receiver
from statements import await_outcome, statement


def grow(net: Network, height: int) -> int:
    """Takes Frankfurt beyond `height`, with notices, which are no credits. Returns its height."""
    notice = "--from", "london/1", "--to", "frankfurt/1", "--text", "grow", "--wait"
    while (reached := net.json("send", "notice", *notice)["receipt"]["height"]) <= height:
        pass
    return int(reached)


def check() -> None:
    net = Network.local("reference,reference", "--archives=true", replicas=1, recovery_delay=0)
    receiver, frankfurt = Receiver(net), Disks(net.root, 1)
    net.pay("london/1", "frankfurt/1", 5, "--reference", "kept", "--wait")
    frankfurt.snapshot()
    undone = net.pay("london/1", "frankfurt/1", 7, "--reference", "undone", "--wait")
    until("both credits", lambda: receiver.booked() == ["kept", "undone"])
    # The other branch is to apply these messages below the archive's last block.
    grow(net, 40)
    until("the archive", lambda: statement(net, "frankfurt").get("complete"))
    net.stop("archive/1")
    height = grow(net, 0)

    def before_the_recovery() -> None:
        keys = "--key", net.key(1, 0), "--key", net.key(1, 1)
        net.run("limits", "set", "london/frankfurt", "--asset", "EUR", "--cap", "0", *keys)
        net.start("validator/0..3", "relayer/0")
        until("the refusal", lambda: "cap" in net.run("status", undone, check=False).text.lower())
        grow(net, height)
        receiver.is_refusing = True
        net.start("archive/1")
        expect(within(120, lambda: receiver.refusals), "the fork went unnoticed")
        expect(not statement(net, "frankfurt")["items"], "an abandoned branch is still served")
        expect("has abandoned" not in net.log("archive/1"), "it ends with a withdrawal untold")
        net.stop("archive/1")
        receiver.is_refusing = False
        net.start("archive/1")
        until("the archive's end", lambda: "has abandoned" in net.log("archive/1"))
        net.stop("archive/1", "validator/0..3", "relayer/0")

    frankfurt.fork(meanwhile=before_the_recovery)
    expect(receiver.told("credit.withdrawn") == ["undone"], f"it was told {receiver.events}")
    expect(not receiver.recoveries, f"it was told of a recovery too early: {receiver.recoveries}")
    # A new store knows of no abandoned credit, just as one that replaces a lost store.
    net.data("archive/1").rename(net.root / "aside")
    net.start("archive/1")
    await_outcome(net, "frankfurt", "undone", "refused")
    expect(within(120, lambda: receiver.recoveries), "a new store is silent about the recovery")
    expect(list(receiver.recoveries.values()) == [1], f"it was told of {receiver.recoveries}")
    expect(receiver.booked() == ["kept"], f"the receiver has booked {receiver.booked()}")


main(check)
