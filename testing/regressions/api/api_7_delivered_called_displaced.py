# test: a_delivered_lost_payment_is_not_displaced_before_the_adoption
#   bug: api-7
"""A delivered payment that its source's restore lost is called displaced.

Until the adoption, /receipt says that the destination applied ANOTHER message under the number,
even with confirmed=true, although it applied these very bytes. `--control` leaves out the restore.
"""

from common import CONTROL, Net, http, verdict
from tidewater import Client, Key, reported_genesis

with Net() as net:
    net.open(2)
    client = Client(net.url, reported_genesis(net.url))
    alice = client.faucet("london", Key.generate())
    net.run("backup", "backup")
    message = [client.pay(alice, "frankfurt/7", "100", "EUR") for _ in range(12)][-1]
    assert client.wait(message).refused is None
    if not CONTROL:
        net.restore(
            "backup", others=()
        )  # Steps 1 to 3. Frankfurt's governors have yet to do step 4.
    assert client.wait(message).refused is None, (
        "frankfurt still proves that it applied these very bytes"
    )
    print(
        "the payer, who began with 10000.00 and paid 12 times 100, has",
        client.reported_balances(0, alice.number)["EUR"],
    )
    answers = [
        http(f"{net.url}/v1/messages/{message.id}/receipt{it}") for it in ("", "?confirmed=true")
    ]
    wrong = [it["detail"] for _, it in answers if it.get("type") == "/problems/displaced"]
    verdict(not wrong, f"a payment that is delivered and debited gets 409: {wrong}")
