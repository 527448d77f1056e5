"""The key of a reference ledger's genesis account, for the Python client."""

from tidewater import Key
from tidewater.encoding import tagged
from tidewater.transaction import Account


def genesis_account(network, ledger, number):
    seed = bytes.fromhex((network.dir / "faucet/seed.key").read_text().split()[1])
    key = Key(tagged("tidewater/faucet/account", seed + ledger.to_bytes(2) + number.to_bytes(8)))
    return Account(ledger, number, key)
