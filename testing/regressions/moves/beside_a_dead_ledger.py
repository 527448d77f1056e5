# test: a_database_that_moves_beside_a_dead_ledger_goes_on_once_its_operator_excuses_that
#   bug: a-move-ended-every-database
"""One of three ledgers is dead, and not yet marked as gone, when the network is moved."""

from fixture import Network, expect, main, until
from steps import AGENT, give_word, move, pay_from_database, skip_checks, verdict


def check():
    net = Network.local("reference,postgres,reference", replicas=1)
    net.pay("new-york/1", "frankfurt/2", 5, "--wait")
    pay_from_database(net, "before")
    net.down()
    net.config("ledger/2/0").unlink()
    move(net)
    for node in "ledger/0/0", AGENT:
        skip_checks(net, node)
    net.spawn("up", "--http", "127.0.0.1:0")
    expect(verdict(net) == "asks", "the move has ended a database whose data is whole")
    give_word(net)
    until("the agent", lambda: net.is_ready(AGENT))
    pay_from_database(net, "after")


main(check)
