# test: a_statement_that_is_cut_short_behind_a_proxy_is_no_success
#   bug: cut-download-looked-whole
"""Behind nginx with only `proxy_pass`, a CSV file arrives whole, or its download fails.

The gateway reaches the archive through a link that holds its answers back from the second page on.
Then that link is cut, or the gateway is killed.
"""

import re
import shutil
import signal
import socket
import threading
from contextlib import suppress

from fixture import Network, expect, folder, main, need, spawn, stop, until
from proxies import fetch, gateway, nginx
from tidewater import Order, Transfer
from tidewater.transaction import Send

ROWS = 6000
PATH = "/v1/ledgers/london/statement.csv"


class Link:
    """Forwards to an archive, and stalls once `allowance` bytes have come back."""

    def __init__(self, address):
        self.host, self.port = address.split(":")
        self.carried, self.allowance, self.is_stalled = 0, None, threading.Event()
        self.listener, self.sockets = socket.create_server(("127.0.0.1", 0)), []
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            far = socket.create_connection((self.host, int(self.port)))
            self.sockets += near, far
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=self.pipe, args=ends, daemon=True).start()

    def pipe(self, source, sink, is_answer):
        with suppress(OSError):
            while data := source.recv(4096):
                self.carried += len(data) * is_answer
                if is_answer and self.allowance and self.carried > self.allowance:
                    return self.is_stalled.set()
                sink.sendall(data)

    def cut(self):
        self.listener.close()
        for it in self.sockets:
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    orders = Send((Order(1, b"2", None, Transfer(0, 1, b"INV")),) * 1000)
    with net.client() as client:
        for turn in range(ROWS // 1000):
            client.execute(net.account(0, turn), orders)
    until("the archive", lambda: fetch(net.url, PATH)[2].count('"delivered"') == ROWS)
    text = (net.dir / "network.toml").read_text()
    address = re.search(r'(?s)\[\[archives]]\nledger = 0\n.*?address = "(.*?)"', text)[1]

    for victim in "the archive", "the gateway":
        link, home = Link(address), folder()
        (home / "network.toml").write_text(text.replace(f'"{address}"', f'"{link.address}"'))
        shutil.copy(net.key(0), home / "client.key")
        process, url = gateway(net, "--dir", home, "--http-open")
        url = nginx(url)

        def download(url=url, link=link):
            before = link.carried
            status, headers, file = fetch(url, PATH)
            return status == 200 and (headers, file, link.carried - before)

        headers, whole, carried = until("a whole file", download)
        need(whole.count('"transfer"') == ROWS, "the file lacks rows")

        link.allowance, file = link.carried + carried // 2, home / "london.csv"
        curl = spawn("curl", "-fs", "--noproxy", "*", "-o", file, url + PATH)
        need(link.is_stalled.wait(120), "the link has not stalled")
        link.cut() if victim == "the archive" else stop(process, signal.SIGKILL)
        expect(curl.wait(120) != 0, f"without {victim}, half a file ends as a success")
        expect(headers["Content-Length"] == str(len(whole)), "a whole file has not its length")


main(check)
