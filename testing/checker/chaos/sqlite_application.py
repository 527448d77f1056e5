"""The application of the SQLite example, as a process that can be killed and lose power with its connector.

It runs in the play's folder, where `sqlite` has the example's copy. applications.py is its client.
"""

import importlib
import sys
from contextlib import suppress
from multiprocessing.connection import Listener
from pathlib import Path

SOCKET = "/run/application.sock"


def serve() -> None:
    sys.path.append("sqlite")
    example = importlib.import_module("ledger")

    def query(text, *values):
        with example.transaction(write=False) as store:
            return store.execute(text, values).fetchall()

    def send(*fields):
        """A send's id, or the words of its refusal."""
        try:
            return example.send(*fields)
        except SystemExit as refusal:
            return str(refusal)

    calls = dict(query=query, send=send, balance=example.balance)
    Path(SOCKET).unlink(missing_ok=True)
    with Listener(SOCKET) as listener:
        while True:
            with suppress(EOFError, ConnectionError), listener.accept() as client:
                name, arguments = client.recv()
                client.send(calls[name](*arguments))


if __name__ == "__main__":
    serve()
