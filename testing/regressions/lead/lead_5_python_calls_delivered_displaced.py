# test: python_never_calls_a_delivered_payment_displaced
#   bug: api-7
"""Python's `wait` raises `Displaced` for a payment that was delivered and debited, once a restore
has reused its number.

--control: there is no restore.
"""

import shlex

from common import CONTROL, main, need, say
from tidewater import Client, Displaced, Key, reported_genesis


def play(net):
    net.replicas = (1, 1)
    net.up(
        *shlex.split(
            "--ledgers 2 --replicas 1 --validators 4 --relayers 1 --accounts 40 --checkpoint-ms 200"
        )
    )
    client = Client(net.url, reported_genesis(net.url))
    alice, opening = client.faucet("london", Key.generate()), net.money("frankfurt/7")
    had = net.money(f"london/{alice.number}")
    net.run("backup", "monday")
    message = client.pay(alice, "frankfurt/7", "100", "EUR")
    need(client.wait(message).refused is None, "the payment")
    if not CONTROL:
        net.lose_and_restore(0, "monday")
        net.recover(0, "plan.toml", [1])
    say(
        f"alice paid {message.id}, and another customer now pays",
        net.pay("london/3", "frankfurt/3", 1, "--wait"),
    )
    moved = had - net.money(f"london/{alice.number}"), net.money("frankfurt/7") - opening
    need(moved == (100, 100), moved)
    say("the gateway says:", net.ask(f"/v1/messages/{message.id}/receipt"))
    try:
        say("wait gives", client.wait(message))
    except Displaced as error:
        return [
            "alice was debited 100 EUR and her payee credited, and `wait` raises Displaced: "
            f"{error}"
        ]
    except Exception as error:
        say("wait raises", repr(error))
    return []


main(play)
