# test: no_credited_payment_is_called_not_yet_applied
#   bug: database-45
"""database-45: the gateway says "has not been applied" of a payment that the database's views show as received.

The agent reaches its database through a proxy, which delays the replies on the connection that makes the steps, as lost
packets do. The agent's reading connection meanwhile confirms its lease. `--control` delays the replies on all connections.
"""

import contextlib
import threading

from bank import *

DELAY_S = 4
is_slow = threading.Event()


def serve(server, port):
    def pipe(source, sink, link, is_reply):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                link["is_writer"] |= not is_reply and b'"effects"' in data
                link["has_effect"] |= not is_reply and b"the late one" in data.replace(b"the late one".hex().encode(), b"the late one")
                if link["has_effect"]:
                    is_slow.set()
                if is_reply and is_slow.is_set() and (CONTROL or link["is_writer"]):
                    time.sleep(DELAY_S)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        near, far, link = server.accept()[0], socket.create_connection(("127.0.0.1", port)), {"is_writer": False, "has_effect": False}
        for args in ((near, far, link, False), (far, near, link, True)):
            threading.Thread(target=pipe, args=args, daemon=True).start()


with Bank() as net:
    london, frankfurt = net.db
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(server, frankfurt.port), daemon=True).start()
    (net.host / "keys/ledger-1-0.url").write_text(frankfurt.url("ledger_agent", server.getsockname()[1]))
    net.restart("ledger/1/0")
    pay(london, "before", "frankfurt"), need(ended(london), "the first payment")
    url = f"{net.url}/v1/messages/london/frankfurt"
    need(until(lambda: http(f"{url}/0/receipt")[0] == 200), "the first receipt")

    opening = balance(frankfurt, "7")
    pay(london, "the late one", "frankfurt")
    need(until(lambda: sql(frankfurt.app, "select from tidewater.received where sequence = 1 and refusal is null")), "no credit")
    need(is_slow.is_set(), "the step was not delayed")
    print(f"tidewater.received shows message 1, and the balance has risen by {balance(frankfurt, '7') - opening}")
    code, answer = http(f"{url}/1/receipt")
    print(code, answer.get("detail"))
    said = net.run("status", "london/frankfurt/1", check=False)
    print(said.stdout + said.stderr)
    verdict(code != 404, "the gateway says 'not yet' of a payment that the ledger's own views show as credited")
