# test: a_ledger_with_slow_links_makes_blocks
#   bug: stall-43
"""The queues on the links between london's replicas grow slowly, until each byte waits DELAY seconds. Nothing is lost. The ledger must still make blocks.

--control: the queues stay at 0.3 s."""

import contextlib
import queue
import threading

from ops import CONTROL, json, main, need, os, say, socket, time, until
from common import Cut

DELAY = 0.3 if CONTROL else float(os.environ.get("DELAY", 1.15))


class Bloated(Cut):
    def __init__(self, net):
        self.server, self.open, self.is_cut, self.delay = socket.create_server(("127.0.0.1", 0)), [], False, 0
        self.near = set()
        threading.Thread(target=self._accept, daemon=True).start()
        for index in range(4):
            only = json.dumps([f"ledger/0/{it}" for it in range(4) if it != index])
            with open(net.host / f"ledger-0-{index}.toml", "a") as config:
                config.write(f'proxy = {{ address = "127.0.0.1:{self.server.getsockname()[1]}", only = {only} }}\n')

    def _serve(self, near):
        self.near.add(near), time.sleep(self.delay)
        super()._serve(near)

    def _pipe(self, source, sink):
        if source not in self.near:
            return super()._pipe(source, sink)
        held = queue.Queue()

        def read():
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    held.put((time.time() + self.delay, data))
            held.put((time.time() + self.delay, b""))

        threading.Thread(target=read, daemon=True).start()
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (it := held.get())[1]:
                time.sleep(max(0, it[0] - time.time())), sink.sendall(it[1])
            sink.shutdown(socket.SHUT_RDWR)


def play(net):
    net.start(), net.run("nodes", "stop", "ledger/0/0..3")
    proxy = Bloated(net)
    net.run("nodes", "start", "ledger/0/0..3")
    need(net.pays("london", "frankfurt", 40), "a payment"), time.sleep(2)
    links = len(proxy.open) // 2
    for step in range(1, 11):
        proxy.delay = DELAY * step / 10
        time.sleep(0.5)
    height = lambda: net.json("lanes", check=False)["ledgers"][0].get("height")
    heights = []
    for _ in range(6):
        time.sleep(8), heights.append(need(until(height), "the ledger's height")), say("height", heights[-1], "links", len(proxy.open) // 2)
    say(net.run("health", check=False).stdout[:700])
    proxy.delay, began = 0, time.time()
    say("after the heal, paid:", net.pays("london", "frankfurt", 30), "after", round(time.time() - began, 1))
    return [f"a ledger whose links take {DELAY} s made no block for 32 s"] * (heights[1] == heights[-1])


main(play)
