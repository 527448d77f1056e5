# test: python_pay_gives_up_beside_a_sender_that_wins_every_nonce
#   bug: api-11
"""Python's `pay` neither pays nor gives up while another client sends from the same account.

The other client wins every race: it pays between each of the payer's signatures and its submission.
The payer's `patience_s` is 5, and the other client goes on for 25 s.
`--control` has the other client use another account.
"""

import time

from common import CONTROL, Net, verdict
from tidewater import Client, Key, reported_genesis

PATIENCE_S, RIVALRY_S = 5, 25

with Net() as net:
    net.open(2)
    rival = Client(net.url, reported_genesis(net.url))
    alice, bob = (rival.faucet("london", Key.generate()) for _ in "ab")

    class Overtaken(Client):
        def sign(self, *args, **options):
            signed = super().sign(*args, **options)
            if time.monotonic() - began < RIVALRY_S:
                rival.pay(bob if CONTROL else alice, "frankfurt/1", "0.01", "EUR")
            return signed

    payer, began = Overtaken(net.url, rival.genesis, patience_s=PATIENCE_S), time.monotonic()
    try:
        payer.pay(alice, "frankfurt/7", "12.50", "EUR")
    except Exception as error:
        print("it gave up:", repr(error))
    took = time.monotonic() - began
    verdict(took < RIVALRY_S, f"`pay` outlasted its patience, and went on for {took:.0f} s")
