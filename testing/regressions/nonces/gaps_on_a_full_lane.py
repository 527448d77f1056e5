# test: one_account_pays_a_healthy_ledger_while_its_other_lane_is_full
"""An account with room for eight gaps pays a dead ledger and a healthy one in turn."""

from concurrent.futures import ThreadPoolExecutor

from fixture import Network, expect, main, need, within
from tidewater.receipt import Accepted, LaneFull, Rejected
from tidewater.transaction import Notice, Order, Send

DEAD, HEALTHY = 1, 2


def check():
    net = Network.init(replicas=(1, 1, 1), tables="state_quota = 0")
    net.up()
    net.await_ready()
    governors = "--key", net.key(DEAD, 0), "--key", net.key(DEAD, 1)
    net.run("limits", "budget", "0/1", "--bytes-per-s", 40_000, "--fuel-per-s", 10**6, *governors)
    net.run("limits", "window", "0/1", "--always-binds", "true", *governors)
    # This message follows the announcements of both orders on its lane.
    net.run("send", "notice", "--from", "frankfurt/1", "--to", "london/2", "--text", "x", "--wait")
    net.stop(f"ledger/{DEAD}/0")

    client, account, pool = net.client(), net.account(0, 1), ThreadPoolExecutor(40)

    def send(destination, size):
        to = client.units.recipient(destination, 2)
        action = Send((Order(destination, to, None, Notice(bytes(size))),))
        return pool.submit(client.submit, client.sign(account, action))

    waiting = []
    for number in range(16):
        waiting.append(send(DEAD, 300_000))
        paid = send(HEALTHY, 1)
        expect(within(100, paid.done), f"message {number} to the healthy ledger waits")
        need(isinstance(paid.result(), Accepted), paid.result())
    ended = [it.result() for it in waiting if it.done()]
    expect(Rejected(LaneFull(DEAD)) in ended, f"no message failed on the full lane: {ended}")


main(check)
