# test: undecided_reaches_the_parent_of_a_process_pool
#   bug: use-4
"""A payroll runs in a multiprocessing pool, and one payment ends in `Undecided`.

The parent must get that error with its transaction, which is the only safe way to retry.
--control uses a pool of threads.
"""

import multiprocessing
import multiprocessing.pool

from common import CLEANUP, CONTROL, Bug, Network, main, stop
from tidewater import Client, Key, Order, Undecided, reported_genesis
from tidewater.transaction import Send

STATE = {}


def submit(_):
    with Client(STATE["url"], STATE["genesis"], patience_s=1) as client:
        return client.submit(STATE["salary"])


def check(folder):
    network = Network(folder / "net")
    STATE.update(url=network.url, genesis=reported_genesis(network.url))
    with Client(network.url, STATE["genesis"]) as client:
        payer = client.faucet("london", Key.generate())
        order = Order(1, b"1", None, client.units.transfer("10.00", "EUR"))
        STATE["salary"] = client.sign(payer, Send((order,)))
    stop(network.up)

    pool = (
        multiprocessing.pool.ThreadPool(1)
        if CONTROL
        else multiprocessing.get_context("fork").Pool(1)
    )
    CLEANUP.callback(end, pool)
    try:
        pool.map_async(submit, [0]).get(timeout=15)
    except Undecided as error:
        if error.transaction != STATE["salary"]:
            raise Bug("the error arrived without its transaction") from error
    except multiprocessing.TimeoutError:
        raise Bug(
            "the pool hangs: its worker raised Undecided after 1 s, and that never arrived"
        ) from None
    else:
        raise RuntimeError("a stopped network answered")


def end(pool):
    workers = multiprocessing.active_children()
    try:
        pool.terminate()
    except AssertionError:  # Its thread for results has died.
        for worker in workers:
            worker.kill()


main(check)
