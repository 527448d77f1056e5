"""What a network says of its money and its messages, which an upgrade must not change."""

from typing import Any

from fixture import Database, Network

ACCOUNTS = [f"{ledger}/{number}" for ledger in ("london", "madrid") for number in range(12)]
# Each query names its columns, since a later schema may add some.
QUERIES = [
    "select id, key, status, sequence, amount from tidewater.sends order by id",
    "select source, sequence, recipient, amount from tidewater.received order by 1, 2, 3, 4",
    "select account, asset, balance from ledger_private.balances order by 1, 2",
]


def read(net: Network, database: Database, messages: list[str]) -> dict[str, Any]:
    """Returns each answer under the words of its question."""
    answers: dict[str, Any] = {it: database.sql(it) for it in QUERIES}
    for account in ACCOUNTS:
        answers[f"balance {account}"] = net.json("balance", account, check=False).get("balances")
    for message in messages:
        answers[f"status {message}"] = net.json("status", message, check=False).get("stage")
    claims = net.json("limits", "claims", "frankfurt/london", check=False).get("claims", [])
    answers["claims"] = [[it["claim"], it["asset"], it["amount"]] for it in claims]
    return answers
