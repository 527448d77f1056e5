# test: balance_answers_while_an_asset_joins
#   bug: lead-21
"""`balance` fails if an asset joins between its read of the register and that of the account.

Several commands run at every moment of an admission, so that some meet it.

--control: nothing joins.
"""

import shlex
import threading
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, main, need, until

READERS = 8


def play(net):
    net.up(*shlex.split("--ledgers 2 --replicas 1 --validators 4 --relayers 1 --checkpoint-ms 200"))
    is_over = threading.Event()

    def errors():
        runs = []
        while not is_over.is_set():
            runs.append(net.run("balance", "london/1", check=False))
        return [it.text.strip() for it in runs if it.returncode]

    def has_joined():
        return "BOND" in net.run("balance", "london/1", check=False).text

    net.run("committee", "propose", "next.toml", "--add-asset", "BOND:london:2")
    with ThreadPoolExecutor(READERS) as pool:
        readers = [pool.submit(errors) for _ in range(READERS)]
        try:
            if not CONTROL:
                keys = net.host.glob("keys/*.vote.key")
                net.run("committee", "approve", "next.toml", "--key", *keys)
                need(until(has_joined), "the asset did not join")
        finally:
            is_over.set()
    return sorted({error for it in readers for error in it.result()})


main(play)
