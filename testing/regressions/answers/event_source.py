# test: a_standard_reader_of_the_stream_misses_no_receipt_and_never_gives_up
#   bug: standard-reader-lost-receipts
"""A reader behind nginx that acts as an `EventSource` outlasts the gateway and the ledger.

Like npm's `eventsource`, it takes an id only from an event that has data.
"""

import json
from http.client import HTTPConnection

from fixture import Network, expect, free_port, main, stop, until
from proxies import gateway, nginx


class Reader:
    def __init__(self, url):
        self.host, self.last_id = url.removeprefix("http://"), None

    def connect(self):
        headers = {"Accept": "text/event-stream"}
        headers |= {"Last-Event-ID": self.last_id} if self.last_id else {}
        connection = HTTPConnection(self.host, timeout=120)
        connection.request("GET", "/v1/lanes/london/frankfurt/receipts", headers=headers)
        self.answer = connection.getresponse()
        kind = self.answer.status, self.answer.headers["Content-Type"]
        expect(kind == (200, "text/event-stream"), f"an EventSource gives up at {kind}")

    def block(self):
        """The fields of the next block of lines, which may be no event."""
        fields = {}
        while line := self.answer.readline().decode().strip():
            name, _, value = line.partition(": ")
            fields[name] = value
        if "data" in fields:
            self.last_id = fields.get("id", self.last_id)
        return fields

    def receipt(self):
        blocks = (self.block() for _ in range(10))
        return next(json.loads(it["data"]) for it in blocks if it.get("event") == "receipt")


def check():
    net = Network.local("reference,reference", replicas=1)
    process, url = gateway(net, port=(port := free_port()))
    reader = Reader(nginx(url))
    until("the ledger", lambda: net.get("/v1/ledgers/frankfurt/header")[0] == 200)
    until("a stream", lambda: reader.connect() or reader.block().get("id") == "0")
    stop(process)
    net.pay("london/1", "frankfurt/2", 1, "--wait")
    process, _ = gateway(net, port=port)
    reader.connect()
    reader.block()
    net.pay("london/1", "frankfurt/2", 1, "--wait")
    expect(reader.receipt()["start"] == 0, "a reader that reconnects has lost the first receipt")

    stop(process)
    net.stop("ledger/1/0")
    gateway(net, port=port)
    reader.last_id = None
    reader.connect()
    event = reader.block()
    expect(event.get("event") == "problem" and event.get("retry") == "1000", f"it gets {event}")
    expect(json.loads(event["data"])["type"] == "/problems/unavailable", f"it gets {event}")
    expect(reader.answer.read() == b"", "the stream goes on after its problem")


main(check)
