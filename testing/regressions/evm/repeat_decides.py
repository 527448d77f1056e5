# test: heavy::the_repeat_of_a_send_from_a_chain_is_decided_by_the_use_of_its_nonce
#   bug: wclient-1
"""The repeat of an undecided `send` exits with 1 exactly if its payment can never be made."""

import re
import sys
from pathlib import Path

from chain import Chain
from node_proxy import intercept

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from ops import main, need


def play(net):
    def pay(payer, amount, *flags):
        words = ["--from", f"london/{payer}", "--to", "frankfurt/1", "--amount", amount]
        return net.show("send", "transfer", *words, *flags)

    def passes(body):
        if b"eth_sendRawTransaction" in body and holding:
            held.append(re.search(rb'"(0x\w+)"', body)[1].decode())
            return False
        if b"eth_call" in body and late:
            chain.ask("eth_sendRawTransaction", late.pop())
            chain.ask("evm_mine")
        return True

    def undecided(payer, amount):
        """Returns the transaction that was held up on its way, and the flags for its repeat."""
        holding.append(True)
        said = pay(payer, amount, "--timeout", 1).stderr
        holding.clear()
        flags = need(re.search(r"--nonce \d+ --salt \w+", said), "an undecided send")
        return held.pop(), [*flags[0].split(), "--timeout", 120]

    net.start("--kinds", "evm,reference", "--replicas", 1)
    chain, everything = Chain(net, 0), net.money("london/0")
    holding, held, late = [], [], []
    intercept(net, chain, passes)

    for payer, amount in (1, 5), (2, 6):
        _, flags = undecided(payer, 5)
        need(pay(payer, amount, "--timeout", 120).returncode == 0, "the other payment")
        if pay(payer, 5, *flags).returncode != 1:
            yield f"the repeat does not fail after a payment of {amount} took its nonce"
    if pay(1, 5, "--nonce", 0, "--timeout", 120).returncode != 3:
        yield "a repeat without its salt decides about an equal payment"

    if pay(3, 5, "--nonce", 1).returncode != 3:
        yield "a transaction that may be waiting behind an unused nonce is called failed"
    need(pay(3, everything + 1, "--nonce", 0, "--timeout", 120).returncode == 1, "the refusal")
    if pay(3, 5, "--nonce", 1, "--timeout", 120).returncode != 0:
        yield "a payment is called failed while its nonce is unused"

    transaction, flags = undecided(0, everything - 100)
    late.append(transaction)
    if pay(0, everything - 100, *flags).returncode != 0:
        yield "a payment that is mined during its repeat is not reported"
    need(not late and net.money("london/0") == 100, "the late payment")


main(lambda net: list(play(net)))
