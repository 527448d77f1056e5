"""A restored ledger takes no send until it is whole, and gives no id or key twice."""

import os
import sqlite3
import tempfile
import unittest
from contextlib import closing

import connector_pb2 as pb
import ledger


class RestoreTest(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        os.environ["TIDEWATER_DATA"] = folder.name
        with ledger.connect() as db:
            db.executescript(ledger.SCHEMA)
        ledger.open_account("alice")

    def assert_refused(self, amount, reason):
        with self.assertRaisesRegex(SystemExit, reason):
            ledger.send("alice", "frankfurt", "7", "EUR", amount)

    def funded(self):
        connector = ledger.Connector()
        connector.Open(pb.OpenRequest(version=1, lease=7), None)
        credit = pb.Effect(recipient=b"alice", asset="EUR", amount="100")
        connector.Commit(pb.CommitRequest(lease=7, step=1, effects=[credit]), None)
        return connector

    def replay(self, connector, **fields):
        send = pb.Outgoing(destination="frankfurt", sender=b"alice", recipient=b"7", asset="EUR")
        send.MergeFrom(pb.Outgoing(**fields))
        return connector.Replay(pb.CommitRequest(lease=7, step=2, recorded_sends=[send]), None)

    def go_on(self, connector):
        self.assert_refused("1", "takes no send")
        connector.Commit(pb.CommitRequest(lease=7, step=3), None)
        self.assert_refused("1", "takes no send")
        connector.OpenGate(pb.OpenGateRequest(), None)

    def test_an_account_cannot_spend_a_lost_payments_value_again(self):
        connector = self.funded()
        for is_restoring in (True, False):
            connector.Poll(pb.PollRequest(lease=7, is_restoring=is_restoring), None)
            self.assert_refused("100", "takes no send")
        self.replay(connector, id=1, amount="60")
        self.go_on(connector)
        self.assert_refused("100", "too small a balance")
        ledger.send("alice", "frankfurt", "7", "EUR", "40")
        self.assertEqual(ledger.balance("alice", "EUR"), 0)

    def test_a_recorded_send_that_waits_in_the_backup_is_debited_once(self):
        connector = self.funded()
        send = ledger.send("alice", "frankfurt", "7", "EUR", "30")
        self.assertEqual(self.replay(connector, id=send, amount="30", extra=b"1000").inserted, [])
        self.assertEqual(ledger.show_send("sent_ms", send), 1000)
        self.assertEqual(ledger.balance("alice", "EUR"), 70)

    def test_a_send_that_only_equals_a_recorded_one_is_debited_beside_it(self):
        connector = self.funded()
        send = ledger.send("alice", "frankfurt", "7", "EUR", "30")
        self.replay(connector, id=send + 1, amount="30")
        self.assertEqual(ledger.balance("alice", "EUR"), 40)
        self.assertEqual(ledger.show_send("state", send), "waiting")

    def test_a_lost_key_pays_nothing_and_a_new_send_never_gets_a_lost_ones_id(self):
        connector = self.funded()
        self.replay(connector, id=5, amount="30", key=b"rent")
        self.go_on(connector)
        self.assertEqual(ledger.send("alice", "frankfurt", "7", "EUR", "30", "", "rent"), 5)
        self.assertEqual(ledger.balance("alice", "EUR"), 70)
        self.assertGreater(ledger.send("alice", "frankfurt", "7", "", "", "a notice"), 10**12)

    def test_a_key_with_other_contents_is_no_repeat(self):
        self.funded()
        rent = ["alice", "frankfurt", "7", "EUR", "30", "May", "rent"]
        send = ledger.send(*rent)
        for place, other in [(1, "paris"), (2, "8"), (3, "USD"), (4, "5"), (5, "June")]:
            with self.assertRaisesRegex(SystemExit, f"belongs to send {send}"):
                ledger.send(*rent[:place], other, *rent[place + 1 :])
        self.assertEqual((ledger.send(*rent), ledger.balance("alice", "EUR")), (send, 70))

    def test_a_backup_that_lacks_no_step_gives_no_lost_sends_id_again(self):
        connector = self.funded()
        with ledger.connect() as db, closing(sqlite3.connect(":memory:")) as backup:
            db.backup(backup)
            lost = ledger.send("alice", "frankfurt", "7", "EUR", "30")
            backup.backup(db)
            db.execute("UPDATE gate SET run = 'after a restart'")
        connector.Commit(pb.CommitRequest(lease=7, step=2), None)
        self.assertGreater(ledger.send("alice", "frankfurt", "8", "EUR", "5"), lost)
