# test: a_pay_out_from_suspense_reaches_the_accounts_statement
#   fails with: BUG: a complete statement does not show the pay-out
"""A refund goes to suspense, and the governors pay it out to its sender."""

from fixture import Network, expect, main, until
from statements import await_outcome, statement


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    governors = [f"--key={net.key(0, it)}" for it in (0, 1)]
    net.pay("frankfurt/5", "london/5", 1000, "--wait")
    net.run("limits", "set", "frankfurt/london", "--cap", 0, *governors)
    before = net.balance("london/1")
    net.pay("london/1", "frankfurt/nobody", 9, "--reference", "lost")
    await_outcome(net, "london", "lost", "suspended")
    net.run("limits", "pay-out", "frankfurt/london", "--claim", 0, *governors)
    until("the pay-out", lambda: net.balance("london/1") == before)
    found = until("a statement", lambda: (it := statement(net, "london/1")).get("complete") and it)
    outcomes = [it["outcome"] for it in found["items"]]
    expect(set(outcomes) != {"suspended"}, "a complete statement does not show the pay-out")


main(check)
