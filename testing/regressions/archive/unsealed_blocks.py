# test: no_statement_of_a_chain_is_complete_while_its_sealers_cannot_read_it
"""The chain's node is paused. Its sealers still answer, and cannot know what it has made final."""

import signal

from fixture import Network, expect, main, until
from statements import statement


def check():
    net = Network.local("reference,evm", "--archives=true", replicas=1)

    def is_complete():
        return statement(net, "frankfurt").get("complete")

    until("a complete statement", is_complete)
    net.kill("chain/1", signal.SIGSTOP)
    try:
        expect(not is_complete(), "it would deny a payment that is final and not sealed")
    finally:
        net.kill("chain/1", signal.SIGCONT)
    until("a complete statement again", is_complete)


main(check)
