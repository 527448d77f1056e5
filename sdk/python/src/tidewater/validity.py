"""The rules of ledger.md, "Transactions", that need no state and so are checked unsigned.

Once a transaction is signed and called invalid, its account must replace or abandon it.
"""

from .encoding import encode
from .genesis import Genesis
from .transaction import Call, Deploy, Notice, Order, Send, Transaction, Transfer
from .units import MAX_AMOUNT, address

MAX_LEDGERS = MAX_ASSETS = 1024
MAX_DATA = 1 << 20
MAX_CODE = 256 << 10
MAX_FUEL = 1_000_000
MAX_TRANSACTION_FUEL = 16 * MAX_FUEL
MAX_ORDERS = 8192
MAX_TRANSACTION = 1280 << 10


def check_unsigned(transaction: Transaction, genesis: Genesis) -> None:
    """Raises `ValueError` if no block could take `transaction`, whatever joins the network."""
    match transaction.action:
        case Send(orders):
            _within("the number of orders", len(orders), MAX_ORDERS, least=1)
            for order in orders:
                _check_order(order, transaction.ledger, genesis)
            fuel = sum(it.payload.fuel for it in orders if isinstance(it.payload, Call))
            _within("the fuel of a transaction's calls", fuel, MAX_TRANSACTION_FUEL)
        case Deploy(code):
            _within("the size of a contract", len(code), MAX_CODE)
    _within("the size of a transaction", len(encode(transaction)), MAX_TRANSACTION)


def _check_order(order: Order, source: int, genesis: Genesis) -> None:
    if order.destination == source:
        raise ValueError("messages go between ledgers: choose a recipient outside the sender's")
    _within("a ledger's number", order.destination, MAX_LEDGERS - 1)
    address(order.to)
    match order.payload:
        case Transfer(asset, amount, data):
            _within("an asset's number", asset, MAX_ASSETS - 1)
            _within("an amount in minor units", amount, MAX_AMOUNT)
        case Call(fuel, data):
            _within("a call's fuel", fuel, MAX_FUEL)
        case Notice(data):
            pass
    is_known = order.destination < len(genesis.ledgers)
    limit = genesis.ledgers[order.destination].max_payload if is_known else MAX_DATA
    _within("the size of a reference, a notice or an input", len(data), limit)


def _within(what: str, found: int, most: int, least: int = 0) -> None:
    if not least <= found <= most:
        raise ValueError(f"{what} must be from {least} to {most}, not {found}")
