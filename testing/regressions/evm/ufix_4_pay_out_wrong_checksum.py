# test: heavy::a_pay_out_refuses_a_wrong_checksum
#   bug: ufix-4
"""`limits pay-out --to` pays a claim to an EVM address whose EIP-55 checksum is wrong.

--control: the checksum is right, and the claim must be paid.
"""

import sys
from pathlib import Path

import chain

sys.path.append(str(Path(chain.__file__).resolve().parents[1] / "governors"))
from combined import approve_everything
from ops import CONTROL, main, need, until

RIGHT = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
PAYEE = RIGHT if CONTROL else RIGHT[:-1] + "c"
LANE = "frankfurt/london"


def play(net):
    def shows(*words):
        return "100.00" in net.run(*words, check=False).stdout

    net.start("--kinds", "evm,reference")
    approve_everything(net)
    need(net.pays("frankfurt", "london", 60), "the first payment")
    net.run("nodes", "stop", "ledger/1/0..3")
    net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", "100")
    net.show("limits", "close", LANE, *net.governors(0))
    need(until(lambda: shows("limits", "claims", LANE)), "the claim")
    net.change("--gone", "frankfurt")
    iban = "0x" + b"AT611904300234573201".hex()
    to_text = net.show("limits", "pay-out", LANE, "--claim", 0, "--to", iban, *net.governors(0))
    if "look like a text" not in to_text.stderr:
        yield "a pay-out to the bytes of an IBAN, which can never be executed, was signed"
    done = net.show("limits", "pay-out", LANE, "--claim", 0, "--to", PAYEE, *net.governors(0))
    is_paid = not done.returncode and until(lambda: shows("balance", f"london/{PAYEE.lower()}"), 30)
    net.show("balance", f"london/{PAYEE}")
    if CONTROL:
        need(is_paid, "a right address was not paid")
    elif is_paid:
        yield "a claim of 100.00 was paid out to a mistyped address"
    else:
        need("checksum" in done.stderr, "the pay-out failed for another reason")


main(lambda net: list(play(net)))
