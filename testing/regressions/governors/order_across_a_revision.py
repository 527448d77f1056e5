# test: an_executed_order_is_not_denied_after_its_signers_keys_are_replaced
#   bug: wcore-1
"""`limits approve` learns how an order ended, although its signers have new keys since."""

import keys
from ops import main, need

LANE, WAIT = "frankfurt/london", ["--timeout", 120]


def play(net):
    def approve(file, governor):
        return net.show("limits", "approve", file, "--key", net.key(0, governor), *WAIT)

    def begin(file, *words):
        net.run("limits", *words, "--order", file, "--key", net.key(0, 0), *WAIT)

    net.start()
    begin("overtaken.order", "pause", LANE)
    executed = {
        "single.order": ["pause", LANE],
        "lanes.order": ["open", "london", "--from", "frankfurt", "--cap", "EUR=5"],
    }
    for file, words in executed.items():
        begin(file, *words)
        need("has executed it" in approve(file, 1).stdout, file)

    keys.propose(net, "revision.toml", 0, [], [0, 1])
    keys.sign(net, "revision.toml", 0, [0, 1])
    keys.endorse(net, "revision.toml")
    need(net.settled(), "the handover")
    keys.seat_governors(net, "revision.toml", [0, 1])

    for file in executed:
        if approve(file, 0).returncode != 3:
            yield f"one new signature decides about {file}"
        if "has executed it" not in approve(file, 1).stdout:
            yield f"{file} is not reported as executed"
    approve("overtaken.order", 0)
    if "nothing was handed in" not in approve("overtaken.order", 1).stderr:
        yield "an order that never had a quorum is taken for an equal one"


main(lambda net: list(play(net)))
