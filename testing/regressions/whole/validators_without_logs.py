# test: a_word_counts_only_once_the_validators_have_their_own_logs
"""A whole network stops under load. london loses three data folders, and two validators lose
their logs. No word or setting starts london, until validators with their own logs answer."""

import shutil

from fixture import Network, expect, main, until
from traffic import Traffic, await_advice

VALIDATORS = [f"validator/{it}" for it in range(7)]


def check():
    net = Network.local("reference,reference", validators=7)
    traffic = Traffic(net)
    with traffic.flowing():
        net.stop("ledger/0/0..3", "validator/0..6")
    # The store that survives may be a block behind the others.
    net.run("backup", "cold", "--ledger", "london", check=False)
    for replica in 1, 2, 3:
        shutil.rmtree(net.data(f"ledger/0/{replica}"))
        config = net.config(f"ledger/0/{replica}")
        config.write_text("skip_validator_checks = true\n" + config.read_text())
    net.run("restore", "cold", "--ledger", "london")
    for validator in VALIDATORS[:2]:
        shutil.rmtree(net.data(validator))

    # Five answer, which is a quorum, but only three of them from their own logs.
    net.start("ledger/0/0..3", *VALIDATORS[:5])
    await_advice(net, "no operator's word counts")
    refused = net.run("vouch", "--ledger", "london", check=False)
    expect(refused.code == 1, f"a word was taken that nobody could refute: {refused.text}")
    expect(not net.is_ready("ledger/0/1"), "london signs")

    net.start(*VALIDATORS[5:])
    await_advice(net, "tidewater vouch --ledger london")
    until("the word", lambda: net.run("vouch", "--ledger", "london", check=False).code == 0)
    net.await_ready()
    with traffic.flowing():
        pass
    traffic.expect_exact_balances()
    expect(net.json("evidence", "list")["evidence"] == [], "somebody is accused")


main(check)
