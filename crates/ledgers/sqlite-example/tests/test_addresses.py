"""A send can name any address, also one that is not text."""

import os
import tempfile
import unittest

import connector_pb2 as pb
import ledger


class AddressTest(unittest.TestCase):
    def test_a_recipient_in_hexadecimal_stands_for_its_bytes(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        os.environ["TIDEWATER_DATA"] = folder.name
        with ledger.connect() as db:
            db.executescript(ledger.SCHEMA)
        ledger.open_account("alice")
        connector = ledger.Connector()
        connector.Open(pb.OpenRequest(version=1, lease=7), None)
        connector.Commit(pb.CommitRequest(lease=7, step=1), None)
        recipients = {"0x" + "fF00" * 10: b"\xff\0" * 10, "7": b"7", "0x7": b"0x7", "0xen": b"0xen"}
        for text in recipients:
            ledger.send("alice", "chain", text, "", "", "a notice")

        request = pb.CommitRequest(lease=7, step=2)
        request.takes.add(destination="chain", max_sends=10, max_bytes=1000)
        taken = connector.Commit(request, None).sends
        self.assertEqual([it.recipient for it in taken], list(recipients.values()))
