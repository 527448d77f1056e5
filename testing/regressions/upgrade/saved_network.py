"""Unpacks the network that `save_2fe935e7.py` describes."""

import struct
from pathlib import Path

import archives
from fixture import Network, Server, execute


def unpack(net: Network, server: Server, moment: str) -> None:
    archives.unpack(net, Path(__file__).with_name("network_of_2fe935e7.tar.xz"), moment, server)
    reseal_last_signed(net.host / "ledger-1-0.last-signed")


def reseal_last_signed(file: Path) -> None:
    """Each of its four slots ends with the file's inode and birth time, which no archive keeps."""
    born_ns = int("".join(filter(str.isdigit, execute("stat", "--format=%.9W", file).stdout)))
    stamp, slot = struct.pack(">QQ", file.stat().st_ino, born_ns), file.stat().st_size // 4
    with open(file, "r+b") as slots:
        for index in range(1, 5):
            slots.seek(index * slot - len(stamp))
            slots.write(stamp)
