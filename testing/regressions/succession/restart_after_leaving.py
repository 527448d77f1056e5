# test: a_ledger_that_has_left_starts_again_once_its_validators_are_replaced
"""Frankfurt leaves and is stopped. It waits for validators that are merely down. Once those have
been replaced it starts, and shows its accounts."""

from fixture import Network, expect, main, until, within
from steps import change_committee

FRANKFURT = "ledger/1/0"


def check():
    net = Network.local("reference,reference", replicas=1)
    net.pay("london/1", "frankfurt/1", 5, "--wait")
    balance = net.balance("frankfurt/1")
    net.run("keys", "propose", "leaving.toml", "--ledger", "frankfurt", "--leaving")
    net.govern(1, "keys", "sign", "leaving.toml")
    change_committee(net, "change.toml", "--revision", "leaving.toml")
    until("the closing", lambda: all(it["closed"] for it in net.json("lanes")["lanes"]))
    change_committee(net, "gone.toml", "--gone", "frankfurt")

    net.stop(FRANKFURT, "validator/2..3")
    net.start(FRANKFURT)
    expect(not within(8, lambda: net.is_ready(FRANKFURT)), "frankfurt waits for no validator")
    net.stop(FRANKFURT)
    net.start("validator/2..3")
    net.await_ready("validator/2", "validator/3")

    for number in 4, 5:
        net.run("committee", "candidate", f"validator/{number}")
    successors = "validator-4.member", "validator-5.member"
    change_committee(net, "next.toml", "--remove", "validator/2..3", "--add", *successors)
    until("the handover", lambda: net.json("committee", "show", check=False).get("settled"))
    net.stop("validator/2..3")
    net.start(FRANKFURT)
    expect(within(120, lambda: net.is_ready(FRANKFURT)), "frankfurt waits for former validators")
    expect(net.balance("frankfurt/1") == balance, "frankfurt shows another balance")


main(check)
