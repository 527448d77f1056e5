"""Runs the table of cases that PostgreSQL's ways to send must pass too."""

import os
import shutil
import sqlite3
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

import connector_pb2 as pb
import ledger

CASES = (Path(__file__).parents[2] / "send-cases.txt").read_text().split("\ncase ")[1:]
ERRORS = {
    "conflict": "which differs",
    "refused": "no account, or too small",
    "shut": "takes no send",
}


class Case(unittest.TestCase):
    """Each method performs one kind of line."""

    def begin(self, folder):
        os.environ["TIDEWATER_DATA"] = folder
        self.addCleanup(shutil.rmtree, ledger.marks())
        with ledger.connect() as db:
            db.executescript(ledger.SCHEMA)
        self.connector, self.journal, self.ids, self.given = ledger.Connector(), [], {}, set()
        self.step(
            effects=[
                pb.Effect(recipient=ledger.open_account(it).encode(), asset="EUR", amount="100")
                for it in "ab"
            ]
        )

    def send(self, key, sender, recipient, amount, reference, result):
        arguments = sender, "paris", recipient, "EUR", amount, reference, key
        if result in ERRORS:
            return self.assertRaisesRegex(SystemExit, ERRORS[result], ledger.send, *arguments)
        send = ledger.send(*arguments)
        if result == "new":
            self.assertNotIn(send, self.given)
            self.given.add(send)
            self.ids[sender, key] = send
        return self.assertEqual(send, self.ids[sender, key])

    def balance(self, account, amount):
        self.assertEqual(ledger.balance(account, "EUR"), int(amount))

    def last_step(self):
        return self.connector.Open(pb.OpenRequest(version=1, lease=7), None).step

    def step(self, effects=()):
        request = pb.CommitRequest(lease=7, step=self.last_step() + 1, effects=effects)
        self.journal.append(pb.CommitRequest.FromString(request.SerializeToString()))
        request.takes.add(destination="paris", max_sends=9, max_bytes=999)
        self.journal[-1].recorded_sends.extend(self.connector.Commit(request, None).sends)

    def restart(self):
        with ledger.connect() as db:
            ledger.begin_run(db)

    def crash(self):
        """The machine's memory is lost."""
        for mark in ledger.marks().iterdir():
            mark.unlink()

    def backup(self):
        self.copy = self.enterContext(closing(sqlite3.connect(":memory:")))
        with ledger.connect() as db:
            db.backup(self.copy)

    def restore(self):
        with ledger.connect() as db:
            self.copy.backup(db)

    def replay(self):
        run = self.connector.Describe(pb.DescribeRequest(), None).run
        for request in self.journal[self.last_step() :]:
            request.run = run
            self.connector.Replay(request, None)
        self.connector.OpenGate(pb.OpenGateRequest(run=run), None)

    def prune(self):
        """The example keeps everything."""

    def forget(self):
        with ledger.connect() as db:
            db.execute("DELETE FROM sqlite_sequence")

    def test_every_case(self):
        for case in CASES:
            name, *lines = case.strip().splitlines()
            with self.subTest(name), tempfile.TemporaryDirectory() as folder:
                self.begin(folder)
                for verb, *words in map(str.split, lines):
                    getattr(self, verb)(*words)
