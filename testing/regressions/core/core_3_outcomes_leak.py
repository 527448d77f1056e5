"""Under rules 1, a caller without any key learns from a private ledger's public headers whether
each message was delivered, and why not.

It hashes the few possible events of a block until they give the header's `entries`. --control: it
only asks for the outcomes, and is refused.
"""

import hashlib
import itertools
import time
from types import SimpleNamespace

from common import CONTROL, Grpc, field, main, need, say


def u(width, n):
    return n.to_bytes(width, "big")


def sha(data):
    return hashlib.sha256(data).digest()


def size(head):
    return int.from_bytes(head[:8], "big")


def root(events):
    if len(events) == 1:
        return sha(b"\0" + events[0])
    half = 1 << (len(events) - 1).bit_length() - 1
    return sha(b"\1" + root(events[:half]) + root(events[half:]))


def headers(node):
    """Every header of a ledger of a network of two, by the public calls `LatestHeader` and
    `HeaderAt`.
    """

    def parse(it):
        def heads(at):
            return [it[at + 4 : at + 44], it[at + 44 : at + 84]]

        return SimpleNamespace(
            height=int.from_bytes(it[34:42], "big"),
            entries=it[114:154],
            outbound=heads(203),
            applied=heads(287),
        )

    newest = parse(node.call("Relay/LatestHeader")[1][0]).height
    return [
        parse(node.call("Relay/HeaderAt", field(1, it))[1][0])
        for it in range(1, min(newest, 2000) + 1)
    ]


def read_outcomes(london, frankfurt):
    """By sequence number: None if it was delivered, or else the reason's tag and whether value went
    back.
    """
    found, sources = {}, headers(london)
    for before, block in itertools.pairwise(headers(frankfurt)):
        number, head = size(before.applied[0]), block.applied[0]
        if size(head) != number + 1:
            continue
        outcomes = [None, *itertools.product(range(20), (False, True))]
        for certified, outcome in itertools.product(
            (it for it in sources if it.outbound[1] == head), outcomes
        ):
            refusals = (
                u(4, 1)
                + u(8, number)
                + u(1, outcome[0])
                + b"\1"
                + before.outbound[0][:8]
                + u(1, outcome[1])
                if outcome
                else u(4, 0)
            )
            applied = (
                b"\1"
                + u(2, 0)
                + u(8, number)
                + head[:8]
                + u(8, certified.height)
                + head
                + refusals
                + u(4, 0)
                + u(4, 0)
            )
            # The certificate may also acknowledge and settle frankfurt's own messages.
            back = certified.applied[1]
            acknowledged = b"\6" + u(2, 0) + u(8, certified.height) + back[:8]
            settled = b"\x08" + u(2, 0) + u(8, 0) + back[:8] + back + b"\0"
            if block.entries[8:] in map(
                root,
                (
                    [applied],
                    [applied, acknowledged],
                    [applied, settled],
                    [applied, acknowledged, settled],
                ),
            ):
                found[number] = outcome
    return found


def play(net):
    net.init(top="rules = 1")
    net.start_all()

    def send(*flags):
        return net.run(
            "send", *flags, "--from", "london/1", "--wait", check=False
        ).stdout.splitlines()[1]

    truth = [
        send("transfer", "--to", "frankfurt/2", "--amount", "5"),
        send("transfer", "--to", "frankfurt/nobody", "--amount", "5"),
        send("notice", "--to", "frankfurt/nobody", "--text", "margin call"),
    ]
    # London does not hear of the lower cap, since the reverse lane is paused.
    net.run("limits", "pause", "frankfurt/london", *net.governors(0))
    net.run(
        "limits", "set", "london/frankfurt", "--asset", "EUR", "--cap", "100", *net.governors(1)
    )
    truth += [
        send("transfer", "--to", "frankfurt/2", "--amount", "500", "--timeout", 5),
        send("transfer", "--to", "frankfurt/2", "--amount", "5"),
    ]
    need(["refused" in it for it in truth] == [False, True, True, True, False], truth)
    time.sleep(1)
    london, frankfurt = (Grpc(net.config(f"ledger-{it}-0")["listen"]) for it in (0, 1))
    if any(london.call("Relay/Outcome", field(1, 1) + field(2, it)) for it in range(5)):
        return ["`Outcome` answered a caller without a key"]
    found = {} if CONTROL else read_outcomes(london, frankfurt)
    for number, outcome in found.items():
        words = (
            "delivered"
            if not outcome
            else f"a {'transfer' if outcome[1] else 'message without value'}, refused for reason "
            f"{outcome[0]}"
        )
        say(
            f"london/frankfurt/{number}: the stranger reads: {words}. The sender was told: "
            f"{truth[number]}"
        )
    right = sum(bool(outcome) == ("refused" in truth[number]) for number, outcome in found.items())
    return [
        f"a caller without a key read the outcomes of {right} of 5 private messages, with the "
        "reasons for their refusal"
    ] * (right > 0)


main(play)
