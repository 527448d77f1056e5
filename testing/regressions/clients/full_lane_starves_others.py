# test: heavy::a_session_pays_a_healthy_ledger_while_another_lane_is_full
"""One session pays frankfurt and a database. The database stops, and its lane fills up."""

import re
from urllib.request import urlopen

from common import Net, until, verdict

LOAD = """
about = "Payments from london."
network = { ledgers = 3, validators = 4, kinds = ["reference", "reference", "postgres"] }
phase = [{ name = "all", seconds = 1200, rate = 3000 }]
[traffic]
accounts = 30000
account_skew = 0.0
lane_skew = 0.0
mix = { transfer = 1.0 }
from = [0]
to = [1, 2]
"""
SHAPE = "--ledgers 3 --validators 4 --relayers 1 --accounts 30000 --checkpoint-ms 100"

with Net() as net:
    assert net.up("--kinds", "reference,reference,postgres", *SHAPE.split()), net.errors()
    metrics = re.search(r'metrics = "(.*)"', (net.host / "ledger-0-0.toml").read_text())[1]

    def sent_to_frankfurt():
        lanes = net.json("lanes", check=False).get("lanes", [])
        return sum(it["sent"] or 0 for it in lanes if (it["source"], it["destination"]) == (0, 1))

    def refused_for_a_full_lane():
        text = urlopen(f"http://{metrics}/metrics").read().decode()
        return sum(map(int, re.findall(r'rate_limited_total{reason="Window"} (\d+)', text)))

    net.run(
        "limits",
        "budget",
        "0/2",
        "--bytes-per-s",
        4 << 20,
        "--fuel-per-s",
        8_000_000,
        *net.governors(2),
    )
    net.run("limits", "window", "0/2", "--always-binds", "true", *net.governors(2))
    (net.root / "load.toml").write_text(LOAD)
    net.spawn("load", "load.toml", "--record", "/dev/null", "--seed", "8810", name="load")
    assert until(sent_to_frankfurt, 120), "the load did not begin"
    net.run("nodes", "stop", "ledger/2/0", "database/2")
    assert until(lambda: refused_for_a_full_lane() > 10_000, 300), "the lane is not full"
    before = until(sent_to_frankfurt, 60)
    assert before, "london does not answer"
    goes_on = until(lambda: sent_to_frankfurt() > before + 10_000, 90)
    verdict(goes_on, "a full lane stopped the session's payments to a healthy ledger")
