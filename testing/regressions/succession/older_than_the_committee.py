# test: a_backup_from_before_a_new_committee_and_key_is_refused_and_its_successor_has_every_payment
# test: a_successor_has_the_exact_sum_of_the_payments_that_a_recovery_leaves_in_doubt
#   arguments: --recovered
#   bug: governors-51, governors-56, ops-11
"""London's only backup is older than a change of committee, and than a revision of its replica's
key. It has paid and been paid before and after each. The backup is refused, and london succeeded.

--recovered: in place of the revision, both ledgers are recovered with a third committee.
"""

import sys

from fixture import Disks, Network, expect, main, until
from steps import change_committee, euros, governors, insist, write_file

IS_RECOVERED = "--recovered" in sys.argv


def exchange(net, amount):
    net.pay("london/1", "frankfurt/1", amount, "--wait", "--timeout", 120)
    net.pay("frankfurt/2", "london/2", 3 * amount, "--wait", "--timeout", 120)


def settle(net):
    until("the handovers", lambda: net.json("committee", "show", check=False).get("settled"))


def replace_by_a_recovery(net):
    net.run("committee", "candidate", "validator/5")
    members = "--remove", "validator/4", "--add", "validator-5.member"
    insist(net, "recovery", "propose", "plan.toml", *members)
    keys = [net.host / f"keys/validator-{it}.vote.key" for it in (0, 1, 2, 5)]
    net.run("recovery", "trust", "plan.toml", "--key", *keys)
    for ledger in 0, 1:
        net.govern(ledger, "recovery", "order", "plan.toml", "--timeout", 120)
    for ledger in 0, 1:
        for key in governors(net, ledger)[1::2]:
            insist(net, "recovery", "adopt", "plan.toml", "--from", 1 - ledger, "--key", key)


def replace_the_replicas_key(net):
    file = net.host / "keys/ledger-0-0.identity.key.next"
    change = "--replica", f"0={net.json('keys', 'new', file)['public_key']}"
    insist(net, "keys", "propose", "revision", "--ledger", "london", *change)
    net.govern(0, "keys", "sign", "revision")
    change_committee(net, "revise.toml", "--revision", "revision")
    until("the new key", lambda: not file.exists())


def check():
    net = Network.local("reference,reference", replicas=1, recovery_delay=0)
    opening = int(100 * net.balance("london/1"))
    net.run("backup", "monday", "--ledger", "london")
    exchange(net, 1)
    net.run("committee", "candidate", "validator/4")
    change_committee(net, "next.toml", "--remove", "validator/3", "--add", "validator-4.member")
    settle(net)
    exchange(net, 20)
    (replace_by_a_recovery if IS_RECOVERED else replace_the_replicas_key)(net)
    settle(net)
    exchange(net, 300)

    london = Disks(net.root, 0)
    london.await_validators("monday")
    london.restore("monday")
    london.expect_refusal()
    net.stop("ledger/0/0")
    file = write_file(net, "london", "madrid", {"frankfurt": 1}, "--copy", "monday")
    gains = [euros(file)[it] - opening for it in "12"]
    [lane] = file["lanes"]
    suspense = [(it["cause"], it["amount"]) for it in file["suspense"]]
    found = gains, suspense, lane["may_lack_sent"], lane["may_lack_received"]
    in_doubt = [0, 0], [("unexplained", 64200)], True, True
    expected = in_doubt if IS_RECOVERED else ([-32100, 96300], [], False, False)
    expect(found == expected, f"the successor has {found}, and not {expected}")


main(check)
