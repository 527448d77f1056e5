"""Unpacks the network that `save_2fe935e7.py` describes."""

import struct
import sys
from pathlib import Path

from fixture import execute

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "governors"))
from reseal import reseal  # noqa: E402

ROLES = """
create role tidewater_sender; create role tidewater_agent; create role tidewater_app;
create role ledger_agent login in role tidewater_agent; create role ledger_app in role tidewater_app
"""


def unpack(net, server, moment):
    """frankfurt's database becomes one of its owner's own."""
    execute("tar", "-xJf", HERE / "network_of_2fe935e7.tar.xz", "-C", net.root, moment)
    (net.root / moment).rename(net.dir)
    server.sql(ROLES, "postgres")
    server.tool(
        "psql", "-qv", "ON_ERROR_STOP=1", "-f", net.dir / "dump.sql", server.url("postgres")
    )
    (net.host / "keys/ledger-1-0.url").write_text(server.url("ledger_agent"))
    reseal(net.host)
    reseal_last_signed(net.host / "ledger-1-0.last-signed")


def reseal_last_signed(file):
    """Each of its four slots ends with the file's inode and birth time, which no archive keeps."""
    born_ns = int("".join(filter(str.isdigit, execute("stat", "--format=%.9W", file).stdout)))
    stamp, slot = struct.pack(">QQ", file.stat().st_ino, born_ns), file.stat().st_size // 4
    with open(file, "r+b") as slots:
        for index in range(1, 5):
            slots.seek(index * slot - len(stamp))
            slots.write(stamp)
