# test: deadline::a_link_that_is_dead_in_one_direction_is_replaced
#   bug: stall-23
"""The established links between london's replicas stop carrying bytes towards their receivers, as behind a wedged proxy. New connections work. The ledger stands for 20 s.

--control: they stop carrying bytes in both directions."""

import contextlib
import threading

from ops import CONTROL, json, main, need, say, socket, time
from common import Cut


class Wedged(Cut):
    def __init__(self, net):
        self.server, self.open, self.is_cut, self.dead = socket.create_server(("127.0.0.1", 0)), [], False, set()
        threading.Thread(target=self._accept, daemon=True).start()
        for index in range(4):
            only = json.dumps([f"ledger/0/{it}" for it in range(4) if it != index])
            with open(net.host / f"ledger-0-{index}.toml", "a") as config:
                config.write(f'proxy = {{ address = "127.0.0.1:{self.server.getsockname()[1]}", only = {only} }}\n')

    def _pipe(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                source in self.dead or sink.sendall(data)
            source in self.dead or sink.shutdown(socket.SHUT_RDWR)


def play(net):
    net.start(), net.run("nodes", "stop", "ledger/0/0..3")
    proxy = Wedged(net)
    net.run("nodes", "start", "ledger/0/0..3")
    need(net.pays("london", "frankfurt", 40), "a payment"), time.sleep(2)
    proxy.dead.update(proxy.open[::1 if CONTROL else 2])
    began = time.time()
    net.pays("london", "frankfurt", 40)
    say("the payment took", took := time.time() - began)
    return [f"links that were dead in one direction stopped the ledger for {took:.0f} s"] * (took > 10)


main(play)
