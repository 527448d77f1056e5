"""A malicious relayer, who holds the vote keys of the first few validators and tries each trick on each lane."""

import asyncio
import itertools
import random
import sys
from pathlib import Path

from .. import forgery, genesis
from ..api import Link
from ..formats import Certificate, delivery_submission, read
from ..record import Recorder
from ..verification import quorum

# These may be taken, and then must do no harm. All other tricks must be turned away.
VALID = ("nibble", "replay", "gap", "quorum")
INVALID = ("too few signers", "padded bitmap", "repeated signers", "grafted signature", "invented messages")
INVALID += ("uncertified truth", "tamper", "renumber", "misroute", "readdress", "trail")
INVALID += ("padded truth", "too few batch votes", "padded batch votes", "truth under padded batch votes")


async def offer(peer, record, trick, certificate, excerpt):
    """Uses a new connection, lest the replica stop listening to a known liar."""
    async with Link(peer, record) as link:
        reply = await link.ask("Submit", submission=delivery_submission(certificate, excerpt))
    record("trick", trick, peer.name, reply and reply.result)
    return reply and reply.result


async def cursor_at(link, source):
    status = await link.ask("Status", patience=0.5)
    return status and next(lane.cursor for lane in status.inbound if lane.source == source)


async def tricks(link, true, destination, cursor, keys, network):
    """Pairs of a certificate and an excerpt, by name."""
    seats, size = len(network.committee), true.checkpoint.outbound[destination].size

    async def excerpt(start, end, lane=destination):
        under = true.checkpoint.outbound[lane].size
        if 0 <= start < min(end, under):
            span = dict(start=start, end=min(end, under))
            reply = await link.ask("ReadMessages", 0.5, destination=lane, sequences=span, size=under, max_bytes=1 << 16)
            return reply and read("excerpt", reply.batch)

    # The invented messages continue what was applied, so that only the certificate is wrong with them.
    false, invented = forgery.invent(true.checkpoint, destination, cursor, 2000, await excerpt(cursor - 1, cursor))
    repeated = list(itertools.islice(itertools.cycle(keys), quorum(seats)))
    awaited = await excerpt(cursor, size)
    elsewhere = random.choice([n for n in range(len(network.ledgers)) if n not in (destination, false.source)])
    stray = await excerpt(cursor, cursor + 100, elsewhere)
    return {
        "too few signers": (forgery.certify(false, keys, len(keys), seats), invented),
        "padded bitmap": (forgery.certify(false, keys, quorum(seats), seats), invented),
        "repeated signers": (forgery.certify(false, repeated, quorum(seats), seats), invented),
        "grafted signature": (true._replace(checkpoint=false), invented),
        "invented messages": (true, invented),
        "uncertified truth": (forgery.certify(true.checkpoint, keys, len(keys), seats), awaited),
        "padded truth": (forgery.certify(true.checkpoint, keys, quorum(seats), seats), awaited),
        "too few batch votes": (forgery.certify_in_batch(false, keys, len(keys), seats), invented),
        "padded batch votes": (forgery.certify_in_batch(false, keys, quorum(seats), seats), invented),
        "truth under padded batch votes": (
            forgery.certify_in_batch(true.checkpoint, keys, quorum(seats), seats),
            awaited,
        ),
        "tamper": (true, awaited and awaited._replace(packed=awaited.packed[:-1] + bytes([awaited.packed[-1] ^ 1]))),
        "renumber": (true, awaited and awaited._replace(first=cursor - 1) if cursor else None),
        "misroute": (true, stray),
        "readdress": (true, stray and stray._replace(destination=destination)),
        "gap": (true, await excerpt(cursor + 2, size)),
        "replay": (true, await excerpt(cursor - 5, cursor + 1)),
        "nibble": (true, await excerpt(cursor, cursor + 1)),
    }


async def offer_trail(link, true):
    """A ledger's trail is certified like its lanes, and is addressed to the ledger itself."""
    source = true.checkpoint.source
    size = true.checkpoint.outbound[source].size
    span = dict(start=0, end=min(5, size))
    if reply := await link.ask("ReadMessages", 0.5, destination=source, sequences=span, size=size, max_bytes=1 << 16):
        await offer(link.peer, link.record, "trail", true, read("excerpt", reply.batch))


async def gather_votes(link, seat, seats, ballots, newest):
    """Makes certificates of the validators' batch votes, as a relayer does."""

    def note(reply):
        for vote in (read("vote", data) for data in reply.votes):
            if vote.seat != seat or isinstance(vote.signature, bytes):
                continue
            checkpoint, groups = vote.checkpoint, ballots.setdefault(vote.checkpoint, {})
            groups[seat] = vote.signature[0]
            known = newest.get(checkpoint.source)
            if len(groups) == quorum(seats) and (not known or known.checkpoint.height < checkpoint.height):
                bitmap = sum(1 << signer for signer in groups).to_bytes((seats + 7) // 8, "little")
                newest[checkpoint.source] = Certificate(checkpoint, bitmap, tuple(groups.values()))
            if len(ballots) > 4096:
                del ballots[next(iter(ballots))]

    while True:
        await link.listen("Votes", note, patience=3, paced=True)
        link.close()
        await asyncio.sleep(0.5)


async def main(folder, stolen):
    network, record = genesis.load(folder / "record/network.toml"), Recorder(folder, "courier")
    keys, newest = [forgery.stolen_key(folder, seat) for seat in range(stolen)], {}
    links = [[Link(p, record) for p in genesis.replicas(network, n)] for n in range(len(network.ledgers))]
    async with asyncio.TaskGroup() as tasks:
        ballots, seats = {}, len(network.committee)
        for seat, member in list(enumerate(network.committee))[stolen:]:
            link = Link(network.peers[genesis.name_of(network, member)], record)
            tasks.create_task(gather_votes(link, seat, seats, ballots, newest))
        while await asyncio.sleep(0.2, True):
            source, destination = random.sample(range(len(links)), 2)
            target = random.choice(links[destination])
            if source in newest and (cursor := await cursor_at(target, source)) is not None:
                made = await tricks(random.choice(links[source]), newest[source], destination, cursor, keys, network)
                await asyncio.gather(*(offer(target.peer, record, t, *pair) for t, pair in made.items() if pair[1]))
                tasks.create_task(offer_trail(random.choice(links[source]), newest[source]))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2])))
