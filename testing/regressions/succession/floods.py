"""Traffic that makes a ledger take a snapshot, or prune."""

from tidewater import Order
from tidewater.transaction import Send


def flood(net, source, destination, payload, orders, times):
    """Account 39 sends other people's traffic, `orders` messages in each transaction."""
    batch = Send((Order(destination, b"39", None, payload),) * orders)
    with net.client(patience_s=120) as client:
        for _ in range(times):
            client.execute(net.account(source, 39), batch)
