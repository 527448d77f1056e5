"""Calls each running founder and replica as one of the public: with no key, and with a key that nobody lists."""

import asyncio
import os

from ..api import Link


async def call_as_strangers(network):
    async def call(peer, identity):
        async with Link(peer, lambda *_: None, identity) as link:
            network.record("stranger", peer.name, bool(identity), await link.ask("Status", 10) is not None)

    running = [peer for name, peer in network.genesis.peers.items() if name in network.processes]
    await asyncio.gather(*(call(peer, identity) for peer in running for identity in (None, os.urandom(32))))
