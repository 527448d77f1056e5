"""Asks the HTTP gateway what became of some of the customers' transactions and messages, once all is at rest."""

import asyncio
import http.client
import time
from contextlib import closing

from ..formats import ACCEPTED

SAMPLE = 60


def get(port, path):
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=40)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read()


async def enquire(network, settled):
    port, turns = next(network.ports), asyncio.Semaphore(8)
    network.spawn("gateway", network.binary, "explorer", "--http", f"127.0.0.1:{port}", "--dir", network.folder / "net")

    async def ask(kind, subject, path):
        while True:
            try:
                async with turns:
                    return network.record(kind, subject, *await asyncio.to_thread(get, port, path), time.time())
            except OSError:
                await asyncio.sleep(0.2)

    async with asyncio.TaskGroup() as tasks:
        for ledger, outcome in settled[:: max(1, len(settled) // SAMPLE)]:
            tasks.create_task(ask("transaction status", outcome.id, f"/v1/transactions/{outcome.id.hex()}/status"))
            for destination, start, _ in outcome.detail if outcome.verdict == ACCEPTED else ():
                name = ledger, destination, start
                tasks.create_task(ask("message status", name, "/v1/messages/{}/{}/{}".format(*name)))
