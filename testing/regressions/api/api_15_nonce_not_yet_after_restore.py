# test: a_lost_payments_nonce_is_never_called_not_yet
#   bug: record-2
"""After a restore, the lookup by account and nonce says "not yet" of a payment that was final,
delivered and debited.

http.md sends a caller who got 410 for the transaction's id to this very route: it tells "exactly
whether it can still happen". `--control` leaves out the restore.
"""

from common import CONTROL, Net, http, verdict

with Net() as net:
    net.open(2)
    net.run("backup", "backup")
    opening = float(net.json("balance", "london/1")["balances"]["EUR"])
    paid = net.pay("london/1", "frankfurt/7", "100")
    by_nonce = f"{net.url}/v1/ledgers/london/accounts/1/transactions/{paid['nonce']}"
    assert http(by_nonce)[0] == 200
    if not CONTROL:
        net.restore("backup")
    assert float(net.json("balance", "london/1")["balances"]["EUR"]) == opening - 100
    print("by its id:", http(f"{net.url}/v1/transactions/{paid['transaction']}")[0])
    status, answer = http(by_nonce)
    verdict(
        status != 404,
        f"a delivered and debited payment's nonce gets {status} {answer.get('type')}: "
        f"{answer.get('detail')}",
    )
