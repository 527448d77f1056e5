"""Saves a stopped network for first_format.py. TIDEWATER_BIN must be the program of 42474383.

Frankfurt's webhook has taken the credits `paid-0` to `paid-2`, and not the three later ones.
"""

import json
from pathlib import Path

from fixture import Network, execute, main, until
from receiver import Receiver
from statements import await_outcome, statement


def save():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    receiver = Receiver(net)
    for number in range(6):
        if number == 3:
            until("three credits", lambda: len(receiver.booked()) == 3)
            receiver.is_refusing = True
            cursor = statement(net, "frankfurt")["next"]
        payee = ["frankfurt/2", "frankfurt/DE89370400440532013000"][number % 2]
        net.pay("london/1", payee, number + 1, "--reference", f"paid-{number}", "--wait")
    net.pay("frankfurt/2", "london/nobody", 7, "--reference", "back")
    await_outcome(net, "frankfurt", "back", "refunded")
    until("each outcome", lambda: "pending" not in str(statement(net, "london")["items"]))
    subjects = ["london", "frankfurt", "frankfurt/2", "frankfurt/DE89370400440532013000"]
    answers = {it: statement(net, it)["items"] for it in subjects}
    net.down()
    (net.dir / "answers.json").write_text(json.dumps({"cursor": cursor, "statements": answers}))
    config = net.config("archive/1")
    config.write_text(config.read_text().partition("[[webhook]]")[0])
    tar = Path(__file__).with_name("first_format.tar.xz")
    execute(
        "tar", "--exclude=*.log", "--exclude=*.sock", "-cSJf", tar, "-C", net.root, ".tidewater"
    )


main(save)
