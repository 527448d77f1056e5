"""The play on a network of PostgreSQL and reference ledgers, to which a ledger and an asset are added."""

from collections import namedtuple

LEDGERS = ["london", "frankfurt", "new-york", "madrid"]
DATABASES, NEW_YORK, NEWCOMER = (0, 1), 2, 3
ASSETS, DECIMALS = ["EUR", "USD", "GBP", "JPY", "MILES"], [2, 2, 2, 0, 0]
EUR, USD, GBP, JPY, MILES = range(5)
ACCOUNTS = 12  # on each ledger
NEW_CAP = 1_000_000_000  # in minor units, for EUR on the new lanes and for MILES on all lanes

# A notice has no asset. The reference is unique, and is also the idempotency key.
Payment = namedtuple("Payment", "source sender destination recipient asset amount reference is_expired")


def is_new(source, destination, asset):
    """Whether the lane or the asset came with the join, and so began with a cap of zero."""
    return NEWCOMER in (source, destination) or asset == MILES
