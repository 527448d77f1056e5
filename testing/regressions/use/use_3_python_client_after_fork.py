# test: forked_python_workers_get_their_own_answers
#   bug: use-3
"""A Python client has made a request, and its process then forks workers, as a pre-fork server
does.

Each worker must get the balance of the account that it asked for. --control gives each worker a
client of its own.
"""

import multiprocessing

from common import CONTROL, Bug, Network, main
from tidewater import Client, Key, reported_genesis

WORKERS, ROUNDS = 4, 10


def ask(client, url, account, start, answers):
    if CONTROL:
        client = Client(url, client.genesis, patience_s=5)
    start.wait()
    try:
        answers.put((account, client.reported_balances("frankfurt", account)["EUR"]))
    except Exception as error:  # An error says that it cannot tell, which is true.
        answers.put((account, repr(error)))


def check(folder):
    url = Network(folder / "net").url
    genesis = reported_genesis(url)
    with Client(url, genesis) as client:
        payer = client.faucet("london", Key.generate())
        for account in range(WORKERS):
            client.wait(client.pay(payer, f"frankfurt/{account}", f"{account + 1}00", "EUR"))
        true = [client.reported_balances("frankfurt", it)["EUR"] for it in range(WORKERS)]

    fork = multiprocessing.get_context("fork")
    for _ in range(ROUNDS):
        with Client(url, genesis, patience_s=5) as client:
            client.discover()
            start, answers = fork.Barrier(WORKERS), fork.Queue()
            workers = [
                fork.Process(target=ask, args=(client, url, it, start, answers))
                for it in range(WORKERS)
            ]
            for worker in workers:
                worker.start()
            got = dict(answers.get(timeout=30) for _ in workers)
            for worker in workers:
                worker.join()
        for account, balance in got.items():
            if balance != true[account] and balance in true:
                raise Bug(f"asked for account {account}, and got {true.index(balance)}'s balance")


main(check)
