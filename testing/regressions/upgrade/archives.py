"""Archives of stopped networks that earlier releases made. Each has a folder for each moment."""

import hashlib
import re
import shutil
import sys
from pathlib import Path

from fixture import Database, Network, Server, execute, need, within
from fixture.postgres import _program

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from reseal import reseal

ROLES = """
create role tidewater_sender; create role tidewater_agent; create role tidewater_app;
create role ledger_agent login in role tidewater_agent; create role ledger_app in role tidewater_app
"""


def unpack(net: Network, archive: Path, moment: str, server: Server | None = None) -> None:
    """With a `server`, frankfurt's database becomes one of its owner's own."""
    execute("tar", "-xJf", archive, "-C", net.root, moment)
    (net.root / moment).rename(net.dir)
    reseal(net.host)
    if server:
        server.sql(ROLES, "postgres")
        dump = ["-qv", "ON_ERROR_STOP=1", "-f", net.dir / "dump.sql"]
        server.tool("psql", *dump, server.url("postgres"))
        (net.host / "keys/ledger-1-0.url").write_text(server.url("ledger_agent"))


def fingerprint(net: Network) -> dict[Path, bytes]:
    files = (it for it in net.dir.rglob("*") if it.is_file() and it.suffix != ".lock")
    return {it: hashlib.sha256(it.read_bytes()).digest() for it in files}


def hurry_snapshot(net: Network, ledger: int, name: str) -> None:
    """Follows upgrade.md: late notices are work for a reference ledger, and fill no lane."""

    def newest() -> list[Path]:
        return sorted(net.data(f"ledger/{ledger}/0").glob("store/snapshot*[0-9]"))

    (net.root / "text").write_bytes(b"x" * 1_000_000)
    before = newest()
    notice = ["send", "notice", "--to", "frankfurt/1", "--file", "text", "--deadline", "@1"]
    for count in range(200):
        said = net.run(*notice, "--from", f"{name}/{20 + count % 20}", check=False)
        if within(2 * (count >= 45), lambda: set(newest()) - set(before)):
            return
    need(False, f"{name} took no snapshot: {said.text}")


def dump_of(database: Database) -> str:
    text = execute(_program("pg_dump"), database.url("postgres")).stdout
    return re.sub(r"(?m)^\\(un)?restrict .*\n", "", text)


def set_aside(net: Network, moment: str) -> Path:
    """Copies the stopped network, without its database's server, and returns the copy."""
    folder = net.root / moment
    left_out = shutil.ignore_patterns("database-1*", "logs", "run", "relayer-0")
    shutil.copytree(net.dir, folder, ignore=left_out)
    (folder / "hosts/local/logs").mkdir()
    return folder


def pack(net: Network, archive: Path, *moments: str) -> None:
    # The copies of a file compress to one if they are neighbours.
    paths = [it for moment in moments for it in (net.root / moment).rglob("*")]
    paths.sort(key=lambda it: (it.name * it.is_file(), it))
    flags = ["-I", "xz -9", "--owner=0", "--group=0", "--no-recursion", "-C", net.root]
    names = [it.relative_to(net.root) for it in paths]
    execute("tar", "-cf", archive.resolve(), *flags, *names, timeout=900)
