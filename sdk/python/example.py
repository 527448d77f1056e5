import sys

from tidewater import Client, Key, reported_genesis

url = sys.argv[1]  # as `tidewater up` prints it
with Client(url, reported_genesis(url)) as client:
    alice = client.faucet("london", Key.generate())
    message = client.pay(alice, "frankfurt/DE89370400440532013000", "12.50", "EUR", "INV-7")
    print(client.wait(message))  # frankfurt's signed receipt for these very bytes
    print(client.units.describe(message))
    for outcome in client.follow("london", "frankfurt", start=message.id.sequence):
        print(outcome.message, outcome.refused or "applied")
