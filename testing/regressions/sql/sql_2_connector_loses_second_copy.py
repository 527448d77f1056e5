# test: an_agent_stops_when_its_connector_loses_its_second_copy
#   bug: sql-2
"""The agent goes on signing although each Poll says that its connector has no second copy any more.

The connector is the SQLite example, which here sets `has_second_copy` while a file exists, as one
with a semi-synchronous replica would. `single_copy` is removed from the agent's configuration.
Needs grpcio and grpcio-tools.

The control restarts the agent after the copy is lost, so that it sees the same reply in its first
Poll.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from common import CONTROL, Bank, ended, need, pay, status, until, verdict

SOURCE = Path(__file__).resolve().parents[3]

with Bank("connector,postgres") as net:
    frankfurt, flag = net.db[1], net.root / "has-second-copy"
    old = "pb.PollReply(destinations=[name for (name,) in rows]"
    text = (SOURCE / "crates/ledgers/sqlite-example/ledger.py").read_text()
    need(old in text, "the example has changed")
    (net.root / "ledger.py").write_text(
        text.replace(old, f"{old}, has_second_copy=os.path.exists({str(flag)!r})")
    )
    protoc = [
        "-m",
        "grpc_tools.protoc",
        "-I",
        SOURCE / "crates/relay/connector/proto",
        "--python_out=.",
        "--grpc_python_out=.",
    ]
    subprocess.run([sys.executable, *protoc, "connector.proto"], cwd=net.root, check=True)
    env = os.environ | {
        "TIDEWATER_DATA": str(net.root),
        "TIDEWATER_SOCKET": net.info["ledgers"]["sockets"]["london"],
    }
    ledger = [sys.executable, str(net.root / "ledger.py")]

    net.run("nodes", "stop", "ledger/0/0")
    config = net.host / "ledger-0-0.toml"
    need("single_copy = true" in config.read_text(), "the agent's configuration")
    config.write_text(config.read_text().replace("single_copy = true", ""))
    flag.touch()
    net.children.append(subprocess.Popen([*ledger, "serve"], env=env))
    need(until(lambda: os.path.exists(env["TIDEWATER_SOCKET"])), "the connector did not start")
    subprocess.run([*ledger, "open", "alice"], env=env, check=True, capture_output=True)
    net.run("nodes", "start", "ledger/0/0")
    pay(frankfurt, "with a copy", "london", "alice")
    need(ended(frankfurt) and status(frankfurt, "with a copy") == "delivered", "the first payment")

    flag.unlink()
    if CONTROL:
        net.run("nodes", "stop", "ledger/0/0")
        net.run("nodes", "start", "ledger/0/0", check=False)
    time.sleep(10)  # About 200 polls.
    pay(frankfurt, "without", "london", "alice")
    ended(frankfurt, 15)
    print(
        f"10 s after the copy was lost, a new payment is {status(frankfurt, 'without')};",
        f"health exits with {net.run('health', check=False).returncode}; the log names the copy: "
        f"{'second copy' in net.log('ledger-0-0')}",
    )
    verdict(
        status(frankfurt, "without") != "delivered",
        "the agent acknowledged a payment on a store that says it has no second copy",
    )
