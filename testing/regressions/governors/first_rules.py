"""A network under rules 1, as an upgrade leaves one that has made no payment.

No command makes one any more, so this edits the files of a new network before its first start.
"""

from typing import Any

from ops import NAMES, Ops, need, until


def start(net: Ops, kinds: list[str], replicas: int = 4) -> None:
    net.names = NAMES[: len(kinds)]
    nodes, tables = ["validator/0..3", "relayer/0"], ""
    for ledger, kind in enumerate(kinds):
        if kind == "postgres":
            nodes += [f"ledger/{ledger}/0", f"database/{ledger}"]
            tables += f"[ledger.{ledger}]\nkind = 'postgres'\nsingle_copy = true\n"
        else:
            nodes.append(f"ledger/{ledger}/0..{replicas - 1}")
    (net.root / "topology.toml").write_text(
        f"open = true\nsingle_copy = true\naccounts = {100 * len(kinds)}\n"
        f"[parameters]\ncheckpoint_ms = 100\n{tables}"
        f"[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = 7100\nnodes = {nodes}\n"
    )
    net.run("init", "topology.toml")
    for folder in (net.dir, net.host):
        file = folder / "network.toml"
        file.write_text(file.read_text().replace("rules = 2\n", "", 1))
        (folder / "network.id").unlink(missing_ok=True)
    need(net.up(), "up")
    need(net.json("committee", "show")["rules"] == 1, "rules 1")


def announce(net: Ops, source: int, destination: int) -> Any:
    """Sends a lane's first message, which under rules 1 no user can. Returns whether it arrives."""
    near, far = NAMES[source], NAMES[destination]
    net.run("limits", "set", f"{far}/{near}", "--cap", 1_000_000, *net.governors(source))
    status = ["status", f"{near}/{far}/0"]
    return until(lambda: net.json(*status, check=False).get("stage") == "applied", 120)
