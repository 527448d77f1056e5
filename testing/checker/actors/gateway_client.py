"""Asks the HTTP gateway what became of some of the customers' transactions and messages, once all is at rest."""

import asyncio
import http.client
import json
import time
from contextlib import closing
from urllib.parse import quote

from ..formats import ACCEPTED, REJECTED, message_id

SAMPLE, RARE_SAMPLE = 60, 5
STREAMED = [(2, 0), (2, 1)]  # No play forges on these lanes, and one wipes a replica at the end of each.


def exchange(port, path, body=None, until=None):
    """A reply's status and body. Of a stream, the events up to the one whose id is `until`."""
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=40)) as connection:
        connection.request(
            "POST" if body else "GET", path, body and json.dumps(body), {"Content-Type": "application/json"}
        )
        response, lines = connection.getresponse(), []
        for line in response:
            lines.append(line)
            if line == b"\n" and f"id: {until}\n".encode() in lines[-4:]:
                break
        return response.status, b"".join(lines)


def sample(customers):
    """Transactions from all through the play, and the rarer kinds: rejected, refunded and over a cap."""
    settled = customers.settled
    rejected = [(ledger, outcome) for ledger, outcome in settled if outcome.verdict == REJECTED]
    rare = *rejected[:RARE_SAMPLE], *customers.refunded[:RARE_SAMPLE], *customers.capped
    return {*settled[:: max(1, len(settled) // SAMPLE)], *rare}


async def enquire(network, customers):
    port, turns = network.start_gateway("gateway"), asyncio.Semaphore(8)

    async def ask(kind, subject, path, **how):
        while True:
            try:
                async with turns:
                    code, body = await asyncio.to_thread(exchange, port, f"/v1/{path}", **how)
                network.record(kind, subject, code, body, time.time())
                return body
            except OSError:
                await asyncio.sleep(0.2)

    async def about_message(name):
        status = json.loads(await ask("message status", name, f"messages/{message_id(*name)}"))
        for refusal in (status.get("receipt") or {}).get("refusals", ()):
            if refusal["sequence"] == name[2] and refusal["refund"]:
                await about_message(tuple(map(int, refusal["refund"].partition("@")[0].split("/"))))

    async def about_transaction(ledger, outcome):
        await ask("transaction status", outcome.id, f"transactions/{ledger}/{outcome.id.hex()}/status")
        again = dict(transaction=customers.signed[outcome.id].hex())
        await ask("sent again", outcome.id, "transactions", body=again)
        for destination, start, end in outcome.detail if outcome.verdict == ACCEPTED else ():
            for sequence in range(start, end):
                await about_message((ledger, destination, sequence))

    async def about_lane(source, destination):
        size = (await customers.header(source)).outbound[destination].size
        span = source, destination, max(0, size - 5000), size
        await ask("stream", span, "lanes/{}/{}/receipts?from={}".format(*span), until=size)
        last = source, destination, size - 1
        await ask("aggregate", last, f"messages/{message_id(*last)}/proof?aggregate=true")
        for route in ("", "/receipt", "/proof"):
            await ask("unsent", route, f"messages/{message_id(source, destination, size)}{route}")

    async def about_evidence():
        after = ""
        while (page := json.loads(await ask("evidence", None, f"evidence{after}"))).get("items"):
            after = f"?after={quote(page['next'])}"

    theft = {"source": 0, "from": 0, "destination": 1, "to": 0, "asset": "EUR", "amount": "0.01"}
    await asyncio.gather(
        ask("faucet", "transfers", "faucet/transfers", body=theft),
        ask(
            "faucet",
            "accounts",
            "faucet/accounts",
            body=dict(ledger=0, key=network.genesis.ledgers[0].replicas[0].hex()),
        ),
        ask("limits", None, "limits"),
        about_evidence(),
        *(about_lane(*lane) for lane in STREAMED),
        *(about_transaction(*settled) for settled in sample(customers)),
    )
