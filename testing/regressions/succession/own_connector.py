# test: heavy::a_ledger_behind_its_owners_connector_is_succeeded
"""The SQLite example loses its store and its agent's journal. Its backup has a send that waited,
and that left afterwards. The successor is another SQLite store."""

import json
import os
import shutil
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

from fixture import Network, execute, expect, folder, main, spawn, stop, until, within
from steps import admit, euros, write_file

SOURCE = Path(__file__).resolve().parents[3]


class Store:
    """A store of the example, whose programs and stubs are in `code`."""

    def __init__(self, code, socket=None):
        self.code, self.folder = code, folder()
        self.socket = Path(socket or self.folder / "socket")
        places = {"TIDEWATER_DATA": str(self.folder), "TIDEWATER_SOCKET": str(self.socket)}
        self.env = os.environ | places

    def serve(self):
        self.process = spawn(sys.executable, self.code / "ledger.py", "serve", env=self.env)
        until("the connector", self.socket.exists)

    def run(self, *words, program="ledger.py", check=True):
        return execute(sys.executable, self.code / program, *words, env=self.env, check=check)

    def send(self, *words):
        """Returns the id of a send, which it repeats while the gate is shut."""
        return until("a send", lambda: self.run("send", *words, check=False).stdout.strip())

    def await_delivery(self, send):
        until("the delivery", lambda: self.run("status", send).stdout.strip() == "delivered")

    def copy_to(self, other):
        source, target = (sqlite3.connect(it.folder / "ledger.db") for it in (self, other))
        with closing(source), closing(target):
            source.backup(target)


def example():
    code = folder()
    for name in "ledger.py", "succession.py":
        shutil.copy(SOURCE / "crates/ledgers/sqlite-example" / name, code)
    flags = "-I", SOURCE / "crates/relay/connector/proto", "--python_out=.", "--grpc_python_out=."
    execute(sys.executable, "-m", "grpc_tools.protoc", *flags, "connector.proto", cwd=code)
    return code


def lose_frankfurt(net, store, backup):
    store.serve()
    store.run("open", "alice")
    store.run("open", "bob")
    net.await_ready()
    net.pay("london/1", "frankfurt/alice", 100, "--wait")
    store.await_delivery(store.send("alice", "london", "2", "EUR", 100, "before"))
    net.stop("ledger/1/0")
    waiting = store.send("alice", "london", "2", "EUR", 200, "waits", "key-1")
    store.copy_to(backup)
    net.start("ledger/1/0")
    store.await_delivery(waiting)
    store.await_delivery(store.send("alice", "london", "2", "EUR", 400, "after"))
    net.pay("london/1", "frankfurt/bob", 8, "--wait")
    net.stop("ledger/1/0")
    stop(store.process)
    net.pay("london/1", "frankfurt/bob", 16)


def check():
    net, code = Network.local("reference,connector", replicas=1), example()
    backup, successor = Store(code), Store(code)
    lose_frankfurt(net, Store(code, net.info["ledgers"]["sockets"]["frankfurt"]), backup)

    backup.serve()
    books = json.loads(backup.run("export", program="succession.py").stdout)
    flags = "--copy", backup.socket, "--books", "books.json"
    for wrong, words in (
        (books | {"step": books["step"] + 1}, "the copy's last step"),
        (books | {"accounts": books["accounts"] * 2}, "twice"),
    ):
        (net.root / "books.json").write_text(json.dumps(wrong))
        done = net.run("ledger", "succeed", "frankfurt", "--as", "madrid", *flags, check=False)
        expect(done.code == 1 and words in done.stderr, f"wrong books were taken: {done.text}")
    (net.root / "books.json").write_text(json.dumps(books))
    file = write_file(net, "frankfurt", "madrid", {"london": 0}, *flags)
    expect(euros(file) == {"alice": 9300, "bob": 2400}, f"the balances are {euros(file)}")
    returned = [(it["key"], it["may_have_been_made"]) for it in file["returned"]]
    expect(returned == [("key-1", True)] and not file["suspense"], f"the file has {file}")

    opening = "open", net.root / "madrid.succession/opening.json"
    successor.run(*opening, program="succession.py")
    again = successor.run(*opening, program="succession.py", check=False)
    expect(again.code, "the opening balances were given twice")
    successor.serve()
    words = "--kind", "connector", "--socket", successor.socket, "--succeeds", "madrid.succession"
    net.run("ledger", "candidate", "madrid", *words)
    admit(net, "frankfurt", "madrid", {"london": 0, "madrid": 2})
    before = net.balance("london/5")

    def is_paid():
        """A send is returned until madrid has learnt of london's cap."""
        send = successor.send("bob", "london", "5", "EUR", 2400)
        ended = "delivered", "returned"
        until("its outcome", lambda: successor.run("status", send).stdout.strip() in ended)
        return net.balance("london/5") == before + 24

    expect(within(120, is_paid), "the successor cannot pay out its opening balance")


main(check)
