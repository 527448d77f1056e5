"""Offers the validators two changes of committee that a quorum approved, and for which none may vote.

The approvals of one have expired. The other comes from a listed client, which is no member.
"""

import asyncio
import time
from struct import pack

from blspy import PopSchemeMPL

from .. import forgery, genesis
from ..api import Link
from ..formats import addresses_bytes, blob, committee_bytes, optional, tagged
from ..verification import committee_digest, quorum


def approved_proposal(network, keys, shift, expires_ms):
    """The digest of a proposal to seat the founders `shift` seats further on, and its bytes with the approvals."""
    sitting = network.committee
    members = sitting[shift:] + sitting[:shift]
    peers = [network.peers[genesis.name_of(network, member)] for member in members]
    addresses = addresses_bytes((int(peer.name.split("/")[1]), peer.address.encode()) for peer in peers)
    start, expiry = pack(">Q", 0) + committee_digest(sitting), pack(">Q", expires_ms)
    digest = tagged("proposal", network.network + start + committee_digest(members) + addresses, version="/2")
    signature = PopSchemeMPL.aggregate([PopSchemeMPL.sign(key, tagged("approval", digest + expiry)) for key in keys])
    approvals = blob(forgery.bitmap(len(keys), len(sitting))) + bytes(signature)
    return digest, start + committee_bytes(members) + addresses + expiry + approvals


async def offer_void_proposals(network, client):
    founders, now = network.genesis.committee, int(time.time() * 1000)
    keys = [forgery.stolen_key(network.folder, seat) for seat in range(quorum(len(founders)))]
    member = genesis.secret(network.host / "keys/validator-0.identity.key")
    peers = [network.genesis.peers[genesis.name_of(network.genesis, founder)] for founder in founders[1:]]

    async def offer(peer, flaw, identity, digest, proposal):
        """Makes the offer, and asks a second later what came of it."""
        async with Link(peer, lambda *_: None, identity) as link:
            for offered, wait in (b"\0" + proposal, 1), (None, 0):
                request = pack(">Q", 0) + committee_digest(founders) + optional(offered)
                if reply := await link.ask("Exchange", message=request):
                    network.record("void proposal", flaw, peer.name, digest, reply.message)
                await asyncio.sleep(wait)

    expired = "expired", member, *approved_proposal(network.genesis, keys, 1, now - 5000)
    foreign = "from no member", client, *approved_proposal(network.genesis, keys, 2, now + 3_600_000)
    await asyncio.gather(*(offer(peer, *void) for peer in peers for void in (expired, foreign)))
