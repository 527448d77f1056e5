"""How far a gateway's answers fall behind a small network: see journal/decisions/gateway-lag.md.

    clients/python/.venv/bin/python experiments/gateway-lag/run.py BINARY FAULT ROUND_TRIP_MS RATE OTHERS_RATE [listed]

The gateway reaches the replicas through proxies that add the round trip. A client pays at RATE,
asks for each payment's receipt and status, and repeats a failed request after 0.5 s.
Others send OTHERS_RATE messages a second straight to the ledgers. FAULT lasts from second 10: `none`, `mute` (one replica of each ledger, to the end) or `outage`
(the gateway hears no replica for 30 s). The gateway is one of the public unless it is `listed`.
"""

import asyncio
import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from subprocess import DEVNULL, PIPE
from urllib.request import urlopen

from tidewater import Client, Key, Order, Transfer, encode
from tidewater.transaction import Send

BINARY, FAULT = str(Path(sys.argv[1]).resolve()), sys.argv[2]
ROUND_TRIP_S, RATE, OTHERS_RATE = int(sys.argv[3]) / 1000, int(sys.argv[4]), int(sys.argv[5])
SECONDS = 80
began, port = float("inf"), 0
took, codes, waiting, lag = defaultdict(list), Counter(), Counter(), {}


def is_muted(index):
    now = time.time() - began
    return {"none": False, "mute": now > 10 and index % 4 == 1, "outage": 10 < now < 40}[FAULT]


async def proxy(index, address):
    async def copy(reader, writer):
        queue = asyncio.Queue()

        async def deliver():
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - time.time())
                while is_muted(index):
                    await asyncio.sleep(0.1)
                writer.write(item[1])
            writer.close()

        task, data = asyncio.create_task(deliver()), True
        while data:
            try:
                data = await reader.read(1 << 16)
            except OSError:
                data = b""
            queue.put_nowait((time.time() + ROUND_TRIP_S / 2, data))
        await task

    async def serve(reader, writer):
        other = await asyncio.open_connection(*address.split(":"), local_addr=("127.0.7.1", 0))
        await asyncio.gather(copy(reader, other[1]), copy(other[0], writer))

    return (await asyncio.start_server(serve, "127.0.0.1", 0)).sockets[0].getsockname()[1]


async def request(path, body=""):
    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 24)
    head = f"{'POST' if body else 'GET'} /v1/{path} HTTP/1.0\r\nContent-Type: application/json\r\n"
    writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
    return int((await reader.readuntil(b"\r\n\r\n"))[9:12]), reader, writer


async def insist(kind, path, body=""):
    since = time.time()
    waiting[kind] += 1
    while True:
        code, reader, writer = await request(path, body)
        text = await reader.read()
        writer.close()
        if code == 200:
            waiting[kind] -= 1
            took[kind].append(time.time() - since)
            return json.loads(text)
        codes[kind, code] += 1
        await asyncio.sleep(0.5)


async def pay(network, account, nonce):
    action = Send((Order(1 - account.ledger, 2, None, Transfer(0, 1)),))
    signed = encode(account.sign(network, nonce, action)).hex()
    sent = await insist("pay", "transactions", json.dumps({"transaction": signed}))
    name = f"messages/{account.ledger}/{1 - account.ledger}/{sent['spans'][0]['start']}"
    await insist("receipt", f"{name}/receipt?wait_ms=10000")
    await insist("status", name)


async def stream(source):
    _, reader, _writer = await request(f"lanes/{source}/{1 - source}/receipts?from=0")
    async for line in reader:
        if line.startswith(b"data: "):
            lag[source] = json.loads(line[6:])["time_ms"] / 1000


async def report():
    while True:
        await asyncio.sleep(5)
        slowest = {kind: f"{len(it)} in <={max(it):.1f}s" for kind, it in sorted(took.items())}
        behind = [f"{time.time() - it:.1f}" for it in lag.values()]
        print(f"{time.time() - began:3.0f}s streams {behind} {slowest}", end=" ")
        print("waiting", dict(+waiting), "errors", dict(codes), flush=True)
        took.clear(), codes.clear()


async def main(folder, stop):
    global began, port

    def start(words):
        command = [BINARY, *words.split(), "--json", "--http", "127.0.0.1:0"]
        stop.append(subprocess.Popen(command, cwd=folder, stdout=PIPE, stderr=DEVNULL))
        return json.loads(stop[-1].stdout.readline())["http"]

    url = start("up --ledgers 2 --validators 4 --relayers 1 --accounts 4000")
    network = bytes.fromhex(json.load(urlopen(f"{url}/v1/network"))["id"])
    with Client(url, None) as client:
        accounts = [client.faucet(ledger, Key.generate()) for ledger in (0, 1)]
    if OTHERS_RATE:
        phase = f"phase = [{{ seconds = {SECONDS}, rate = {OTHERS_RATE} }}]"
        (folder / "load.toml").write_text(f"network.ledgers = 2\ntraffic.accounts = 4000\n{phase}")
        stop.append(subprocess.Popen([BINARY, "load", "load.toml"], cwd=folder, stdout=DEVNULL))
    text = (folder / ".tidewater/network.toml").read_text()
    for index, address in enumerate(re.findall(r'address = "(.*?)"', text)[:8]):
        text = text.replace(f'"{address}"', f'"127.0.0.1:{await proxy(index, address)}"')
    (folder / "far").mkdir()
    (folder / "far/network.toml").write_text(text)
    if "listed" in sys.argv:
        (folder / "far/faucet").symlink_to(folder / ".tidewater/faucet")
    port = int(start("explorer --dir far").rsplit(":", 1)[1])
    began = time.time()
    tasks = [asyncio.create_task(it) for it in (report(), stream(0), stream(1))]
    for count in range(int(SECONDS * RATE)):
        await asyncio.sleep(began + count / RATE - time.time())
        tasks.append(asyncio.create_task(pay(network, accounts[count % 2], count // 2)))
    await asyncio.sleep(0.2)


folder, stop = Path(tempfile.mkdtemp()), []
try:
    asyncio.new_event_loop().run_until_complete(main(folder, stop))
finally:
    for process in reversed(stop):
        process.terminate()
        process.wait()
    shutil.rmtree(folder)
