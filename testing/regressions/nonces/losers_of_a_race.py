# test: the_losers_of_a_race_for_nonces_are_answered_with_the_winners
"""Two runs of one job post 512 payments each, at once and with the same nonces."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fixture import Network, expect, http, main
from tidewater.encoding import encode
from tidewater.transaction import Order, Send, Transfer

COUNT = 512


def check():
    net = Network.local()
    account, network = net.account(0, 5), net.client().genesis.network

    def job(reference):
        action = Send((Order(1, b"7", None, Transfer(0, 1, reference)),))
        return [encode(account.sign(network, nonce, action)).hex() for nonce in range(COUNT)]

    def post(batch):
        """The gateway waits 30 s for each answer, in which 120 losers used to get theirs."""
        results = http(f"{net.url}/v1/batches", {"transactions": batch})[1]["results"]
        return [200 if it["receipt"] else it["problem"]["status"] for it in results]

    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(post, [job(b"first"), job(b"second")])
    races = Counter(tuple(sorted(pair)) for pair in zip(first, second, strict=True))
    expect(races == {(200, 409): COUNT}, f"not each race has a winner and a loser: {races}")


main(check)
