"""Records every block of one ledger, and when each replica announced it; or every validator's votes."""

import asyncio
import itertools
import sys
from pathlib import Path

from .. import genesis
from ..api import Link
from ..formats import read
from ..record import Recorder


async def announcements(link):
    def note(reply):
        link.record("announced", link.peer.name, reply.finality)

    while True:
        await link.listen("Follow", note, patience=5)


async def blocks(links):
    awaited = 1

    def note(reply):
        nonlocal awaited
        link.record("block", link.peer.name, reply.SerializeToString())
        awaited = read("finality", reply.finality).header.height + 1

    for link in itertools.cycle(links):
        await link.listen("Follow", note, patience=1.5, from_height=awaited, with_blocks=True)


async def votes(link):
    def note(reply):
        link.record("votes", link.peer.name, list(reply.votes))

    while True:
        await link.listen("Votes", note, patience=5, paced=True)
        link.close()
        await asyncio.sleep(0.5)


async def main(folder, subject):
    network, record = genesis.load(folder / "record/network.toml"), Recorder(folder, "watcher")
    key = genesis.client_key(folder, "watchers")
    if subject == "votes":
        founders = [network.peers[genesis.name_of(network, member)] for member in network.committee]
        await asyncio.gather(*(votes(Link(peer, record, key)) for peer in founders))
    peers = genesis.replicas(network, int(subject))
    links = lambda: [Link(peer, record, key) for peer in peers]
    await asyncio.gather(blocks(links()), *map(announcements, links()))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
