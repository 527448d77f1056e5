#!/usr/bin/env python3
# test: a_busy_account_can_be_read_from_distant_replicas
#   bug: clients-24
"""clients-24. A busy account cannot be read, or paid from, if the replicas are at different distances.

frankfurt/0 is credited in every block. The commands reach frankfurt's replicas through proxies that hold
requests for 0, 1, 2 and 3 times --step seconds. The default of 0.3 is longer than a block on a starved machine.
On a quiet one a block takes 0.04 s. With --control all four hold requests for two steps. It uses repro/plain/lib.py.
"""

import asyncio
import shutil
import threading

from lib import *

STEP_S = float(sys.argv[sys.argv.index("--step") + 1]) if "--step" in sys.argv else 0.3
DISAGREE = "too few replicas agree"


async def pipe(source, sink, delay_s):
    loop = asyncio.get_running_loop()
    try:
        while data := await source.read(65536):
            loop.call_later(delay_s, sink.write, data)
    except OSError:
        pass
    loop.call_later(delay_s + 0.01, sink.close)


def proxy(loop, port, delay_s):
    async def serve(reader, writer):
        far = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(pipe(reader, far[1], delay_s), pipe(far[0], writer, 0))
    return asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "127.0.0.1", 0), loop).result().sockets[0].getsockname()[1]


with Net() as net:
    net.start("--ledgers", "2", "--validators", "4", "--accounts", "4", "--relayers", "1", "--checkpoint-ms", "40")
    public = net.json("keys", "new", "quiet.key")["public_key"]
    quiet = net.json("keys", "open", public, "--from", "frankfurt/1")["account"]
    net.down()
    any(net.up("--load", "1000") for _ in range(3)) or failed(net.errors()[-2000:])
    threading.Thread(target=(loop := asyncio.new_event_loop()).run_forever, daemon=True).start()
    text, far = (net.dir / "network.toml").read_text(), net.root / "far"
    for replica in range(4):
        port = re.search(r'listen = "[0-9.]+:([0-9]+)', (net.host / f"ledger-1-{replica}.toml").read_text())[1]
        text = text.replace(f':{port}"', f':{proxy(loop, int(port), STEP_S * (2 if CONTROL else replica))}"')
    shutil.copytree(net.dir / "faucet", far / "faucet")
    (far / "network.toml").write_text(text)
    time.sleep(2)

    errors = lambda *command: net.run(*command, "--dir", far, check=False).stderr
    any(not errors("balance", quiet) for _ in range(3)) or failed("even a quiet account cannot be read")
    refused = sum(DISAGREE in errors("balance", "frankfurt/0") for _ in range(5))
    if "--more" in sys.argv:
        print("send:", errors("send", "transfer", "--from", "frankfurt/0", "--to", "london/1", "--amount", "1", "--nonce", 1 << 40))
        print("positions:", net.run("positions", "--dir", far, check=False).stdout.splitlines()[-1:])
    verdict(refused == 0, f"a quiet account is read, and {refused} of 5 readings of a busy one ended in: {DISAGREE}")
