import sys

from tidewater import Client, Key, Transfer, reported_genesis

url = sys.argv[1]  # as `tidewater up` prints it
with Client(url, reported_genesis(url)) as client:
    alice, bob = client.faucet(0, Key.generate()), client.faucet(1, Key.generate())
    message = client.send(alice, bob.ledger, bob.number, Transfer(asset=0, amount=250))
    print(client.wait(message))  # ledger 1's signed receipt for these very bytes
    print(client.read(message))  # read from a proof that the committee certified
    for outcome in client.follow(source=0, destination=1, start=message.id.sequence):
        print(outcome.message, outcome.refused or "applied")
