"""What was once told stays true, through every crash."""

from .. import verification
from ..api import HERE, NOT_YET
from ..formats import Acknowledged, Applied, Outcome, digest, read, unsalted
from ..rows import NUMBERS_IN_AN_ERA, signed_height


def each_ledger_has_one_final_chain(history, tally):
    for ledger, chain in history.chains.items():
        parent = None
        for height, block in enumerate(chain, 1):
            header, name = block.finality.header, f"block {ledger}@{height}"
            tally.verify(name, verification.check_finality, block.finality, history.genesis)
            linked = (header.ledger, header.height) == (ledger, height) and parent in (None, header.parent)
            tally.expect(linked, name, "does not follow the one before")
            root = verification.walk(block.leaves, 0, len(block.leaves), iter(()), iter(()))
            tally.expect(header.entries == (len(block.leaves), root), name, "came with other entries than its own")
            parent = header.digest
    for _, node, finality in history.announced:
        tally.verify(f"what {node} announced", verification.check_finality, finality, history.genesis)
        if known := history.header(finality.header.ledger, finality.header.height):
            tally.expect(finality.header == known, node, "announced a second block at", known.height)


def receipts_prove_what_the_ledger_keeps(history, tally):
    given, forged = {}, [a.entry for runs in history.arrivals.values() for a in runs if history.is_forged(a)]
    for _, node, ledger, request, reply in history.answers["Lookup"]:
        if reply.held != HERE:
            continue
        name = f"{node}'s receipt for {' '.join(str(request).split())}"
        finality, entry = read("finality", reply.finality), read("entry", unsalted(reply))
        header, leaf = finality.header, digest(b"\0" + reply.entry)
        tally.verify(name, verification.check_finality, finality, history.genesis)
        tally.verify(name, verification.check_range, [leaf], reply.index, header.entries, *read("path", reply.path))
        if request.HasField("nonce"):
            about = isinstance(entry, Outcome) and entry[:2] == (request.nonce.account, request.nonce.nonce)
        else:
            about = isinstance(entry, Applied) and entry.source == request.inbound.ledger
            about = about and entry.start <= request.inbound.sequence < entry.end
        tally.expect(about, name, "is about something else")
        if "done" in history.scenes or header.height <= len(history.chains[ledger]):
            tally.expect(history.header(ledger, header.height) == header, name, "is not in the ledger's chain")
        # A forgery's receipt gives way to the displaced message's, as docs/operating says.
        if entry not in forged:
            first = given.setdefault((ledger, request.SerializeToString()), entry)
            tally.expect(entry == first, name, "is not the one that was given before")
    kept = set()
    for _, node, ledger, request, reply in history.at_rest("Lookup"):
        tally.expect(reply.held != NOT_YET, node, "denies its ledger's receipt for", *str(request).split())
        if reply.held == HERE and read("entry", unsalted(reply)) not in forged:
            kept.add((ledger, request.SerializeToString()))
    for ledger, request in {(a.ledger, a.request.SerializeToString()) for a in history.at_rest("Lookup")}:
        tally.expect((ledger, request) in kept, "no replica of", ledger, "has a true receipt for", request.hex())
    tally.figures = f"{len(kept):,} receipts found again at the end"


def nothing_is_confirmed_before_it_is_kept(history, tally):
    """Each time a stream is opened it starts at the replica's newest block, so a restart shows what was kept."""
    newest = {}
    for _, node, finality in history.announced:
        height = finality.header.height
        tally.expect(height >= newest.get(node, 0), node, "went back from", newest.get(node), "to", height)
        newest[node] = height
    for ledger, chain in history.chains.items():
        for entry in (entry for block in chain for entry in block.entries if isinstance(entry, Acknowledged)):
            final = history.header(entry.source, entry.certified % NUMBERS_IN_AN_ERA)
            forged = any((it.source, signed_height(it)) == entry[:2] for it in history.forged)
            durable = final and signed_height(final) == entry.certified and entry.count <= final.applied[ledger].size
            tally.expect(durable or forged, "ledger", ledger, "took", entry, "before that was on disk")
