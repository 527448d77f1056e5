# test: heavy::python_and_the_faucet_refuse_a_wrong_checksum
#   bug: evm-checksum
"""Python's `pay` and the faucet must refuse an address whose EIP-55 checksum is wrong.

--control: the checksum is right, and both must pay.
"""

import sys
from pathlib import Path

from tidewater import Account, Client, Key, reported_genesis

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from ops import CONTROL, http, main, need

# An example of EIP-55, and the same with its last digit mistyped.
RIGHT = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
PAYEE = RIGHT if CONTROL else RIGHT[:-1] + "c"


def play(net):
    net.start("--kinds", "evm,reference")
    client = Client(net.url, reported_genesis(net.url))
    net.run("keys", "export", "1/1", "payer.key")
    payer, paid = Account(1, 1, Key.load(net.root / "payer.key")), []
    try:
        client.pay(payer, f"london/{PAYEE}", "1.00", "EUR")
        paid.append("Python")
    except ValueError as error:
        print(error)
    order = dict(source="frankfurt", destination="london", to=PAYEE, asset="EUR", amount="1.00")
    if http(net.url + "/v1/faucet/transfers", {**order, "from": "3", "reference": ""})[0] == 200:
        paid.append("the faucet")
    if CONTROL:
        need(len(paid) == 2, "a right address was refused")
    elif paid:
        yield f"a mistyped address was paid by {' and '.join(paid)}"


main(lambda net: list(play(net)))
