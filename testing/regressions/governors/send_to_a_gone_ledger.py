# test: no_user_makes_a_ledger_wait_for_one_that_is_gone
"""madrid joins, and is marked as gone before anybody opens its lanes.

A notice to it is then not sent, and fails at its deadline. One that entered its lane just
before the mark does not keep london from starting.
"""

import shutil

from fixture import Network, expect, main, until, within


def change(net, file, *flags, meanwhile=lambda: None):
    until(
        "a proposal", lambda: net.run("committee", "propose", file, *flags, check=False).code == 0
    )
    meanwhile()
    keys = [net.host / f"keys/validator-{it}.vote.key" for it in range(3)]
    net.run("committee", "approve", file, "--key", *keys)


def check():
    net = Network.local("reference,reference", replicas=1)

    def notify(sender, *flags):
        return net.run(
            "send",
            "notice",
            "--from",
            sender,
            "--to",
            "madrid/1",
            "--text",
            "hi",
            *flags,
            check=False,
        )

    net.run("ledger", "candidate", "madrid", "--accounts", 3)
    change(net, "add.toml", "--add-ledger", "madrid.ledger")
    until("madrid", lambda: net.is_ready("ledger/2/0"))
    net.stop("ledger/2/0..3")
    change(
        net,
        "gone.toml",
        "--gone",
        "madrid",
        meanwhile=lambda: until("a send", lambda: notify("london/1").code == 0),
    )
    until(
        "both ledgers to have the mark",
        lambda: net.json("committee", "show", check=False).get("settled"),
    )

    expect(notify("frankfurt/2", "--deadline", 3, "--timeout", 100).code == 1, "no plain refusal")
    # With a nonce the command checks nothing itself.
    sent = notify("frankfurt/1", "--nonce", 0, "--deadline", 3, "--timeout", 100)
    expect(
        sent.code == 1 and "It had no effect" in sent.text,
        f"a send to a gone ledger gave: {sent.text}",
    )

    nodes = "ledger/0/0", "validator/0..1"
    net.stop(*nodes)
    for validator in 0, 1:
        shutil.rmtree(net.data(f"validator/{validator}"))
    net.start(*nodes)
    expect(
        within(120, lambda: net.is_ready("ledger/0/0")),
        "london does not start without the gone ledger",
    )


main(check)
