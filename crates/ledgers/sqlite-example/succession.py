"""The SQLite ledger's part of a succession. docs/building/connectors.md describes it.

`succession.py export` prints the books of an ended ledger's copy, for `ledger succeed --books`.
`succession.py open FILE` gives a new store the balances of a succession's `opening.json`.
"""

# The stubs are generated, and have no types.
# mypy: allow-untyped-calls, disable-error-code="import-not-found,name-defined,attr-defined"

import json
import sys
from collections import Counter
from pathlib import Path
from typing import Any

import connector_pb2 as pb
import ledger


def export() -> dict[str, Any]:
    with ledger.transaction(write=False) as db:
        accounts: dict[bytes, Counter[str]] = {
            name: Counter() for (name,) in db.execute("SELECT name FROM accounts")
        }
        holdings = db.execute("SELECT account, asset, amount FROM balances").fetchall()
        # An unposted credit has been signed for, so it is its recipient's.
        for (effect,) in db.execute("SELECT effect FROM unposted"):
            credit = pb.Effect.FromString(effect)
            if credit.asset:
                holdings.append((credit.recipient, credit.asset, credit.amount))
        for account, asset, amount in holdings:
            accounts.setdefault(account, Counter())[asset] += int(amount)
        rows = db.execute(ledger.SELECT_SENDS + " WHERE state IN ('waiting', 'taken') ORDER BY id")
        return {
            "step": ledger.last_result(db).step,
            "accounts": [
                {"address": f"0x{name.hex()}", "balances": it} for name, it in accounts.items()
            ],
            "sends": [describe(ledger.outgoing(row)) for row in rows],
        }


def describe(send: pb.Outgoing) -> dict[str, Any]:
    return {
        "id": send.id,
        "key": send.key.decode(),
        "from": f"0x{send.sender.hex()}",
        "destination": send.destination,
        "to": send.recipient.decode(errors="backslashreplace"),
        "asset": send.asset,
        "amount": int(send.amount or 0),
        "reference": send.data.decode(errors="replace"),
    }


def open_books(file: Path) -> None:
    opening = json.loads(file.read_text(encoding="utf-8-sig"))
    accounts = [(it["address"], it["balances"]) for it in opening["accounts"]]
    accounts.append(("suspense", {name: it["suspense"] for name, it in opening["totals"].items()}))
    with ledger.connect() as db:
        db.executescript(ledger.SCHEMA)
    with ledger.transaction() as db:
        if ledger.last_result(db).step or db.execute("SELECT 1 FROM accounts").fetchone():
            sys.exit("A successor needs a new store, and this one is in use.")
        for address, balances in accounts:
            name = ledger.address(address)
            db.execute("INSERT OR IGNORE INTO accounts VALUES (?)", [name])
            for asset, amount in balances.items():
                ledger.add_to_balance(db, name, asset, amount)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["export"]:
            print(json.dumps(export()))
        case ["open", file]:
            open_books(Path(file))
        case _:
            sys.exit("Usage: succession.py export | open FILE")
