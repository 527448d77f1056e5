#!/usr/bin/env python3
# test: a_transaction_that_was_called_invalid_uses_no_nonce
#   bug: promises-27
"""A late transaction to a ledger that has not joined is called invalid. Posted again after the join, it is taken by a block, and uses its nonce.

With --control no ledger joins.
"""

from lib import *
from tidewater import encode

with Net() as net:
    net.start(*SMALL)
    payment = net.client().sign(net.account(0, 7), Send((Order(2, b"1", None, Transfer(0, 100)),)), int(time.time() * 1000) - 60_000)
    post = lambda: http(net.url + "/v1/transactions", {"transaction": encode(payment).hex()})
    net.run("send", "transfer", "--from", "0/1", "--to", "1/1", "--amount", "1", "--wait")
    (first := post())[0] == 422 or print(f"it was not called invalid: {first}")
    if not CONTROL:
        net.run("ledger", "candidate", "madrid")
        net.change("--add-ledger", "madrid.ledger")
        net.settled() or failed("the join never settled")
    status, answer = post()
    print(f"first {first[0]} {first[1].get('detail')}; then {status} {answer.get('detail') or (answer['outcome'], answer['reason'], 'nonce', answer['nonce'])}")
    verdict((first[0], status) != (422, 200), "it looked for a transaction that was called invalid, and later used its nonce in a block")
