"""Offers the validators two changes of committee that a quorum approved, and for which none may vote.

The approvals of one have expired. The other comes from a listed client, which is no member.
"""

import asyncio
import time
from dataclasses import replace
from struct import pack

from blspy import PopSchemeMPL

from .. import forgery, genesis
from ..api import Link
from ..committees import proposal_digest, signers_bytes
from ..formats import MARKER, blob, listed, optional, tagged
from ..verification import quorum


def approved_proposal(network, keys, shift, expires_ms):
    """The digest of a proposal to seat the founders `shift` seats further on, and its bytes with the approvals."""
    sitting = network.committee
    seats = [(seat + shift) % len(sitting) for seat in range(len(sitting))]
    members = replace(sitting, members=tuple(sitting[seat] for seat in seats))
    peers = [network.peers[genesis.name_of(network, member)] for member in members]
    addresses = listed(pack(">H", int(it.name.split("/")[1])) + blob(it.address.encode()) for it in peers) + listed([])
    start, expiry = pack(">Q", 0) + sitting.digest, pack(">Q", expires_ms)
    digest = proposal_digest(network.network, 0, sitting.digest, members, addresses)
    signature = PopSchemeMPL.aggregate([PopSchemeMPL.sign(key, tagged("approval", digest + expiry)) for key in keys])
    approvals = blob(forgery.bitmap(len(keys), len(sitting))) + bytes(signature)
    if sitting.rules == 1:
        return digest, start + signers_bytes(members) + addresses + expiry + approvals
    step = members.head + listed(pack(">BH", 0, seat) for seat in seats) + listed([]) * 3
    return digest, MARKER + start + step + addresses + expiry + approvals


async def offer_void_proposals(network, client):
    founders, now = network.genesis.committee, int(time.time() * 1000)
    keys = [forgery.stolen_key(network.folder, seat) for seat in range(quorum(len(founders)))]
    member = genesis.secret(network.host / "keys/validator-0.identity.key")
    peers = [network.genesis.peers[genesis.name_of(network.genesis, founder)] for founder in founders[1:]]

    async def offer(peer, flaw, identity, digest, proposal):
        """Makes the offer, and asks a second later what came of it."""
        async with Link(peer, lambda *_: None, identity) as link:
            for offered, wait in (b"\0" + proposal, 1), (None, 0):
                request = pack(">Q", 0) + founders.digest + optional(offered)
                if reply := await link.ask("Exchange", message=request):
                    network.record("void proposal", flaw, peer.name, digest, reply.message)
                await asyncio.sleep(wait)

    expired = "expired", member, *approved_proposal(network.genesis, keys, 1, now - 5000)
    foreign = "from no member", client, *approved_proposal(network.genesis, keys, 2, now + 3_600_000)
    await asyncio.gather(*(offer(peer, *void) for peer in peers for void in (expired, foreign)))
