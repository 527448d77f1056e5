"""A client of a local chain's contracts, written from docs/reference/evm-contracts.md."""

import functools
import json
import time
import urllib.request

WORD = 32
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
EVENTS = {
    "Sent": "uint64 number,uint16* destination,uint64 sequence,uint8 cause,bytes body",
    "Delivered": "uint64 number,uint16* source,uint64 start,uint64 end,bytes32 root,"
    "bytes delivery,bytes failures,bytes replies,bytes burned",
    "LaneStopped": "uint64 number,uint16* source",
    "TransferReceived": "uint16 source,uint64 sequence,address* to,uint32 asset,uint256 amount,"
    "bytes from,bytes memo",
    "NoticeReceived": "uint16 source,uint64 sequence,address* to,bytes from,bytes text",
    "RefusalReceived": "uint16 destination,uint64 sequence,address* sender,uint8 reason",
}


def encode(*values):
    head, tail = b"", b""
    for it in values:
        if isinstance(it, bytes):
            head += (WORD * len(values) + len(tail)).to_bytes(WORD)
            tail += len(it).to_bytes(WORD) + it + bytes(-len(it) % WORD)
        else:
            head += it.to_bytes(WORD)
    return head + tail


def decode(fields, log):
    """The fields of an event. A star marks one that is indexed."""
    data, topics, offset, event = bytes.fromhex(log["data"][2:]), log["topics"][1:], 0, {}
    for kind, name in fields:
        if kind.endswith("*"):
            event[name] = int(topics.pop(0), 16)
            continue
        event[name], offset = int.from_bytes(data[offset:][:WORD]), offset + WORD
        if kind == "bytes":
            rest = data[event[name] :]
            event[name] = rest[WORD:][: int.from_bytes(rest[:WORD])]
    return event


class Chain:
    """Accounts are numbers, for which anvil signs."""

    def __init__(self, net, ledger):
        self.shown = net.json("evm", "show", ledger)
        self.gateway, self.hash = self.shown["gateway"], functools.cache(self._hash)
        self.ask("anvil_autoImpersonateAccount", True)

    def ask(self, method, *params):
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        kind = {"Content-Type": "application/json"}
        request = urllib.request.Request(self.shown["rpc"], body.encode(), kind)
        reply = json.load(DIRECT.open(request, timeout=120))
        if "error" in reply:
            raise RuntimeError(f"{method}: {reply['error']}")
        return reply["result"]

    def _hash(self, text):
        return self.ask("web3_sha3", "0x" + text.encode().hex())

    def view(self, contract, signature, *arguments):
        data = self.hash(signature)[:10] + encode(*arguments).hex()
        return int(self.ask("eth_call", {"to": contract, "data": data}, "latest"), 16)

    def send(self, account, signature, *arguments, gas=400_000):
        """Calls the gateway, and returns the `Sent` events. A call that reverts has none."""
        data = self.hash(signature)[:10] + encode(*arguments).hex()
        call = {"from": f"0x{account:040x}", "to": self.gateway, "data": data}
        sent = self.ask("eth_sendTransaction", {**call, "gas": hex(gas), "gasPrice": "0x0"})
        while not (receipt := self.ask("eth_getTransactionReceipt", sent)):
            time.sleep(0.3)
        return self.events("Sent", receipt["logs"])

    def events(self, name, logs=None):
        fields = [it.split() for it in EVENTS[name].split(",")]
        topic = self.hash(f"{name}({','.join(kind.rstrip('*') for kind, _ in fields)})")
        if logs is None:
            wanted = {"address": self.gateway, "fromBlock": "0x0", "topics": [topic]}
            logs = self.ask("eth_getLogs", wanted)
        return [decode(fields, it) for it in logs if it["topics"][0] == topic]
