"""The recorder's clients of the ledgers that have neither the gateway's accounts nor SQL.

They run in the play's folder. Their calls block, so the recorder makes them through `run`.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from multiprocessing.connection import Client
from pathlib import Path

import sqlite_application
import wire

sys.path.append(str(Path(__file__).resolve().parents[2] / "regressions/evm"))
from chain import Chain, encode

WAITING = object()
"""What `sequence` returns for a send that has neither a number nor a refusal yet."""


class Application:
    def __init__(self):
        # One thread, so that a chain's node gives each transaction another nonce.
        self.thread = ThreadPoolExecutor(1)

    async def run(self, call, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.thread, call, *arguments)

    def balances(self, account, network):
        assets = network.assets[:2]
        return {it.name: str(Decimal(self.balance(account, it.name)).scaleb(-it.decimals)) for it in assets}


class Evm(Application):
    """Accounts of a chain on anvil."""

    has_expiry = True

    def __init__(self, ledger):
        super().__init__()
        self.chain = Chain(self, ledger)

    def json(self, *words):
        command = [os.environ["TIDEWATER_BIN"], *map(str, words), "--dir", "net", "--json"]
        return json.loads(subprocess.check_output(command))

    def submit(self, sender, order, _network):
        start = order["dest"], wire.address(order["to"])
        end = order["expires"] or 0, order["mark"].encode()
        if order["amount"]:
            function, value = "pay(uint16,bytes,uint32,uint256,uint64,bytes)", (order["asset"], order["amount"])
        else:
            function, value = "notify(uint16,bytes,uint64,bytes)", ()
        data = self.chain.hash(function)[:10] + encode(*start, *value, *end).hex()
        call = {"from": sender, "to": self.chain.gateway, "data": data, "gas": hex(400_000), "gasPrice": "0x0"}
        return self.chain.ask("eth_sendTransaction", call)

    def sequence(self, transaction):
        if not (receipt := self.chain.ask("eth_getTransactionReceipt", transaction)):
            return WAITING
        return next((it["sequence"] for it in self.chain.events("Sent", receipt["logs"])), None)

    def balance(self, account, asset):
        return self.chain.view(self.chain.shown["tokens"][asset], "balanceOf(address)", int(account, 16))

    def books(self, _network):
        logs, arrivals = self.chain.ask("eth_getLogs", {"address": self.chain.gateway, "fromBlock": "0x0"}), []
        for log in logs:
            for kind, event, text in ("transfer", "TransferReceived", "memo"), ("notice", "NoticeReceived", "text"):
                # The transfers that funded the senders have no text.
                for it in (it for it in self.chain.events(event, [log]) if it[text]):
                    arrivals.append((it["source"], kind, f"0x{it['to']:040x}", it.get("amount", 0), it[text].decode()))
        refused = [(it["destination"], it["sequence"]) for it in self.chain.events("RefusalReceived", logs)]
        return dict(kinds=["transfer", "notice"], arrivals=arrivals, refused=refused, unsettled=0)


class Sqlite(Application):
    """Accounts of the SQLite example."""

    has_expiry = False

    def __init__(self, _ledger):
        super().__init__()

    def call(self, name, *arguments):
        """Repeats the call until the application has answered it."""
        while True:
            with suppress(OSError, EOFError), Client(sqlite_application.SOCKET) as application:
                application.send((name, arguments))
                return application.recv()
            time.sleep(0.2)

    def query(self, text, *values):
        return self.call("query", text, *values)

    def submit(self, sender, order, network):
        value = (network.assets[order["asset"]].name, str(order["amount"])) if order["amount"] else ("", "")
        # The mark is also the key, so a repeat pays nothing.
        fields = sender, network.ledgers[order["dest"]].name, str(order["to"]), *value, order["mark"], order["mark"]
        # The gate is shut from the store's start until its agent has checked it.
        while "takes no send" in str(answer := self.call("send", *fields)):
            time.sleep(0.2)
        return answer if isinstance(answer, int) else None

    def sequence(self, send):
        ((state, sequence),) = self.query("SELECT state, sequence FROM sends WHERE id = ?", send)
        return WAITING if state in ("waiting", "taken") else sequence

    def balance(self, account, asset):
        return self.call("balance", account, asset)

    def books(self, network):
        ids = {it.name: number for number, it in enumerate(network.ledgers)}
        notices = self.query("SELECT source, recipient, text FROM notices ORDER BY rowid")
        sends = self.query("SELECT state, destination, sequence FROM sends")
        return dict(
            kinds=["notice"],
            arrivals=[(ids[source], "notice", to.decode(), 0, text.decode()) for source, to, text in notices],
            refused=[(ids[to], sequence) for state, to, sequence in sends if state == "refused"],
            unsettled=sum(state not in ("delivered", "refused", "returned") for state, _, _ in sends),
        )


KINDS = {"evm": Evm, "connector": Sqlite}
