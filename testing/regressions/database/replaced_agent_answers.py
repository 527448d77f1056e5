# test: a_replaced_agent_denies_nothing
#   bug: database-28
"""database-28: an agent that was cut off and replaced still answers for its ledger.

London has two agents, each behind the ledger's address on its own side, as with a virtual IP. The first one's
machine is cut off from the database and from the standby, which takes over. A gateway still reaches the first.
`--control` kills the first agent instead.
"""

import contextlib
import threading

from bank import *


class Forward:
    """Forwards a port. While `is_cut`, it holds all bytes, as a pool does whose server is out of reach."""

    def __init__(self, port, target):
        self.server, self.target, self.is_cut, self.open = socket.create_server(("127.0.0.1", port)), target, False, []
        self.port = self.server.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def point_at(self, target):
        self.target, old, self.open = target, self.open, []
        for it in old:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for pair in ((near, far), (far, near)):
                threading.Thread(target=self.pipe, args=pair, daemon=True).start()

    def pipe(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while self.is_cut:
                    time.sleep(0.1)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def start_agent(net, name, port, url):
    text = (net.host / "ledger-0-0.toml").read_text()
    text = re.sub(r'(?m)^listen = ".*"', f'listen = "127.0.0.1:{port}"', text)
    text = re.sub(r'(?m)^metrics = ".*"', f'metrics = "127.0.0.1:{free_port()}"', text)
    (net.root / name).mkdir()
    text = f'last_signed = "{net.root / name}/last-signed"\n' + re.sub(r"(?m)^last_signed = .*", "", text)
    (net.host / f"{name}.toml").write_text(text), (net.root / f"{name}.url").write_text(url)
    return net.spawn("postgres", "agent", "--config", net.host / f"{name}.toml", "--url-file", net.root / f"{name}.url", name=name)


with Bank("postgres,reference") as net:
    london = net.db[0]
    net.run("nodes", "stop", "ledger/0/0")
    address = int(re.search(r'(?m)^listen = ".*:(\d+)"', (net.host / "ledger-0-0.toml").read_text())[1])
    first_port, second_port = free_port(), free_port()
    virtual_ip, link = Forward(address, first_port), Forward(0, london.port)
    first = start_agent(net, "first", first_port, london.url("ledger_agent", link.port))
    (net.root / "first/last-signed.store-is-current").touch()
    pay(london, "before", "frankfurt")
    need(ended(london, 60), "the first agent did not run")
    start_agent(net, "second", second_port, london.agent)
    need(until(lambda: "stands by" in (net.root / "second.err").read_text()), "the second agent does not stand by")

    # On the first agent's side, the ledger's address leads to that agent throughout.
    side = net.root / "side"
    side.mkdir()
    text = (net.dir / "network.toml").read_text()
    (side / "network.toml").write_text(need(f':{address}"' in text and text.replace(f':{address}"', f':{first_port}"'), "no address"))
    _, near = net.explorer("--dir", side)
    need(until(lambda: http(f"{near}/v1/messages/london/frankfurt/0/receipt?confirmed=true")[0] == 200), "the second gateway")

    first.kill() if CONTROL else setattr(link, "is_cut", True)
    virtual_ip.point_at(second_port)
    cut_at = time.time()
    pay(london, "after", "frankfurt")
    net.run("send", "transfer", "--from", "frankfurt/0", "--to", "london/7", "--amount", "5", "--wait")
    need(ended(london, 20) and status(london, "after") == "delivered", "the standby did not take over")

    need(time.time() - cut_at < 25, "the takeover was so slow that the old agent's call has timed out")
    wrong = []
    for message in ("frankfurt/london/0", "london/frankfurt/1"):
        need(http(f"{net.url}/v1/messages/{message}/receipt?wait_ms=5000")[0] == 200, "no receipt from the new agent")
        code, answer = http(f"{near}/v1/messages/{message}/receipt")
        print(f"{time.time() - cut_at:.1f} s after the cut, {message} has a receipt, and the other gateway says {code} {answer.get('detail', '')}")
        wrong += [code] * (code not in (200, 503))
    said = net.run("status", "london/frankfurt/1", "--dir", side, check=False)
    print(" ".join((said.stdout + said.stderr).splitlines()[:2]))
    verdict(not wrong, "a replaced agent makes a gateway say 'not yet' and 'displaced' of payments that were credited")
