"""A restored ledger takes no send until its lost payments are debited."""

import os
import tempfile
import unittest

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

    def doubt_a_send_that_may_be_lost(self):
        connector = ledger.Connector()
        connector.Open(pb.OpenRequest(version=1, lease=7), None)
        credit = pb.Effect(recipient=b"alice", asset="EUR", amount="100")
        connector.Commit(pb.CommitRequest(lease=7, step=1, effects=[credit]), None)
        send = ledger.send("alice", "frankfurt", "7", "EUR", "030")
        lost = pb.LostPayment(
            destination="frankfurt", sequence=4, sender=b"alice", asset="EUR", amount="30"
        )
        lost.may_be_in_doubt = True
        connector.Commit(pb.CommitRequest(lease=7, step=2, lost=[lost]), None)
        connector.Commit(pb.CommitRequest(lease=7, step=3, recalled=[pb.Recalled(send=send)]), None)
        self.assert_refused("1", "Resolve that first")
        return send

    def test_a_send_that_is_a_lost_payment_is_debited_once(self):
        send = self.doubt_a_send_that_may_be_lost()
        for sequence in ("", "5"):
            with self.assertRaisesRegex(SystemExit, "sequence number"):
                ledger.resolve(send, "delivered", sequence)
        ledger.resolve(send, "delivered", "4")
        with self.assertRaisesRegex(SystemExit, "not in doubt"):
            ledger.resolve(send, "returned")
        ledger.send("alice", "frankfurt", "7", "EUR", "70")
        self.assertEqual(ledger.balance("alice", "EUR"), 0)

    def test_a_send_that_only_equals_a_lost_payment_is_debited_beside_it(self):
        ledger.resolve(self.doubt_a_send_that_may_be_lost(), "delivered", "3")
        self.assertEqual(ledger.balance("alice", "EUR"), 40)

    def test_a_returned_send_leaves_the_debit_of_an_equal_lost_payment(self):
        ledger.resolve(self.doubt_a_send_that_may_be_lost(), "returned")
        ledger.send("alice", "frankfurt", "7", "EUR", "70")
        self.assertEqual(ledger.balance("alice", "EUR"), 0)

    def test_an_account_cannot_spend_a_lost_payments_value_again(self):
        connector = ledger.Connector()
        connector.Open(pb.OpenRequest(version=1, lease=7), None)
        credit = pb.Effect(recipient=b"alice", asset="EUR", amount="100")
        connector.Commit(pb.CommitRequest(lease=7, step=1, effects=[credit]), None)

        for is_restoring in (True, False):
            connector.Poll(pb.PollRequest(lease=7, is_restoring=is_restoring), None)
            self.assert_refused("100", "was restored")
        connector.Commit(pb.CommitRequest(lease=7, step=2, is_restoring=True), None)
        self.assert_refused("100", "was restored")

        lost = pb.LostPayment(sender=b"alice", asset="EUR", amount="60")
        connector.Commit(pb.CommitRequest(lease=7, step=3, lost=[lost]), None)
        self.assert_refused("100", "too small a balance")
        ledger.send("alice", "frankfurt", "7", "EUR", "40")
        self.assertEqual(ledger.balance("alice", "EUR"), 0)

    def test_a_new_send_never_gets_a_lost_ones_id(self):
        connector = ledger.Connector()
        connector.Open(pb.OpenRequest(version=1, lease=7), None)
        ids = []
        for step, era in enumerate([1, 1, 2], start=1):
            connector.Commit(pb.CommitRequest(lease=7, step=step, numbered_era=era), None)
            ids.append(ledger.send("alice", "frankfurt", "7", "", "", "a notice"))
        self.assertEqual(ids, [10**12 + 1, 10**12 + 2, 2 * 10**12 + 1])
