"""Three hundred calls of the Rust `Client::receipt` that wait for a paused lane stop all of that
client's other calls to the destination, which is healthy: its balances, and the receipts of its
other lanes.

`--control` has 30 calls wait.
"""

from pathlib import Path

from common import CONTROL, Net, rust, subprocess, verdict
from tidewater import Key

MAIN = Path(__file__).with_suffix(".rs").read_text()

with Net() as net:
    program = rust(net, MAIN)
    (key := Key.generate()).save(net.root / "client.key")
    net.private(
        3, tables="".join(f'[ledger.{it}]\nreaders = ["{key.public.hex()}"]\n' for it in range(3))
    )
    net.run("keys", "export", "london/1", "1.key")
    net.run("keys", "export", "new-york/2", "2.key")
    net.run(
        "limits",
        "pause",
        "london/frankfurt",
        *(it for key in net.governors(1) for it in ("--key", key)),
    )
    waiting = 30 if CONTROL else 300
    said = subprocess.run(
        [program, str(waiting)], cwd=net.root, capture_output=True, text=True, timeout=120
    ).stdout
    print(said, end="")
    assert "a new client: a receipt" in said and "ended early" not in said
    verdict(
        "the same client: a receipt" in said,
        f"{waiting} waits on london/frankfurt keep a delivered payment from new-york without its "
        "receipt",
    )
