"""What destinations apply: every message of every lane, the background load's too."""

from .. import verification
from ..actors.byzantine_relayer import INVALID, VALID
from ..api import REFUSED, TAKEN
from ..formats import (
    ACCEPTED,
    CERTIFIED,
    PAGE,
    SET,
    SET_BUDGET,
    SETTLED,
    Adoption,
    Applied,
    Frozen,
    LimitsChanged,
    Outcome,
    bodies,
    checkpoint_of,
    digest,
    entry_under,
    read,
)
from .gateway import answers


def only_certified_final_messages_are_applied(history, tally):
    committees = history.committees()
    for (source, destination), arrivals in history.arrivals.items():
        for arrival in arrivals:
            entry, _, delivery = arrival
            run = f"{source}/{destination}/{entry.start}..{entry.end}"
            if not tally.expect(delivery, run, "was applied with no delivery in its block"):
                continue
            checkpoint, excerpt = delivery.certificate.checkpoint, delivery.excerpt
            final = history.header(source, checkpoint.height)
            truthful = final and final.cut and checkpoint == checkpoint_of(final)
            tally.expect(truthful or history.is_forged(arrival), run, "came under a checkpoint that is not final")
            if checkpoint.committee in committees or history.at_rest("Handovers"):
                committee = committees.get(checkpoint.committee, ())
                tally.verify(f"the certificate of {run}", verification.check_signers, delivery.certificate, committee)
            head = checkpoint.outbound[destination]
            tally.expect((excerpt.destination, entry.head) == (destination, head), run, "is another lane's")
            tally.verify(
                run, verification.check_range, verification.leaves_of(excerpt), excerpt.first, head, *excerpt[-2:]
            )
    runs = [(a.entry.end - a.entry.start, history.is_forged(a)) for runs in history.arrivals.values() for a in runs]
    forged = sum(count for count, is_forged in runs if is_forged)
    tally.figures = f"{sum(count for count, _ in runs):,} messages" + f", {forged:,} forged by a quorum" * bool(forged)


def lanes_apply_once_and_in_order(history, tally):
    for source in history.ledgers:
        numbers_are_dealt_in_order(history, tally, source)
    for source, destination in history.lanes:
        forged = {id(arrival.entry) for arrival in history.arrivals[source, destination] if history.is_forged(arrival)}
        top, displaced, thawed = 0, [], False
        for block in history.chains[destination]:
            for entry in block.entries:
                thawed |= isinstance(entry, Frozen) and entry.source == source
                if not isinstance(entry, Applied) or entry.source != source:
                    continue
                # The one exception to order: after a recovery, what forgeries displaced comes first.
                due = range(entry.start, entry.end)
                owed = displaced[: len(due)] if thawed else []
                awaited = owed + list(range(top, top + len(due) - len(owed)))
                tally.expect(list(due) == awaited, f"lane {source}/{destination} applied", due, "awaiting", awaited[:1])
                displaced = displaced[len(owed) :] + (list(due) if id(entry) in forged else [])
                top = max(top, entry.end)
            header = block.finality.header
            cursor = displaced[0] if header.adopted[source] and displaced else top
            counted = header.applied[source].size
            tally.expect(counted == cursor, f"header {destination}@{header.height} miscounts {source}")


def numbers_are_dealt_in_order(history, tally, source):
    """A block's orders, refusals, replies and announcements take exactly the numbers by which its lanes grew."""
    sizes, ordered, eras = [0] * len(history.ledgers), set(), (0, 0)
    for block in history.chains[source]:
        spans, header = [], block.finality.header
        # An era's second block repeats each cap and the budget of every lane that has had an order.
        if eras[0] < eras[1]:
            spans += [(other, sizes[other], sizes[other] + history.genesis.assets + 1) for other in ordered]
        eras = eras[1], header.era
        ordered |= {it.source for it in block.entries if isinstance(it, LimitsChanged)} - {source}
        for entry in block.entries:
            if isinstance(entry, Outcome) and entry.verdict == ACCEPTED:
                spans += entry.detail
            elif isinstance(entry, Applied):
                spans += [(entry.source, number, number + 1) for number in entry.answers.values()]
                spans += [(destination, number, number + 1) for *_, destination, number in entry.replies]
            elif isinstance(entry, LimitsChanged) and entry.kind in (SET, SET_BUDGET) and entry.source != source:
                number = max([sizes[entry.source], *(end for to, _, end in spans if to == entry.source)])
                spans.append((entry.source, number, number + 1))
        for destination, start, end in sorted(spans):
            tally.expect(start == sizes[destination], f"lane {source}/{destination} dealt", start, "out of turn")
            sizes[destination] = end
        sizes[source] += header.cut  # The trail gains a leaf at each checkpoint.
        grown = [head.size for head in header.outbound]
        tally.expect(sizes == grown, f"header {source}@{header.height} has lanes of", grown, "and not", sizes)
        sizes = grown


def invalid_deliveries_are_never_taken(history, tally):
    offers = [(trick, node, verdict) for _, trick, node, verdict in history.notes["trick"] if trick not in VALID]
    for trick, node, verdict in offers:
        tally.expect(verdict != TAKEN, node, "took a delivery with the trick:", trick)
    refused = {trick for trick, _, verdict in offers if verdict == REFUSED}
    # An offer that came too late or met no answer shows nothing. A small run may be too slow to make each in time.
    for trick in INVALID if history.timed and history.impostors else ():
        tally.expect(trick in refused, "no replica was seen to refuse the trick:", trick)
    if offers:
        taken = sum(verdict == TAKEN for _, trick, _, verdict in history.notes["trick"] if trick in VALID)
        tally.figures = f"{len(offers):,} offers, {len(refused)} kinds refused outright; {taken} valid ones taken"


def a_message_proof_needs_only_genesis(history, tally):
    for _, name, data in history.notes["proof"]:
        kind, _, chain, certificate, excerpt, (finality, index, entry, path), *_ = read("outcome_proof", data)
        tally.expect(kind == SETTLED, "the proof of", name, "does not have its destination's receipt")
        run, body = history.arrival(*name)
        tally.expect(excerpt[:3] == name and [*bodies(excerpt)] == [body], "the proof of", name, "is another's")
        tally.verify(f"the proof of {name}", verification.check_message, chain, certificate, excerpt, history.genesis)
        header = finality.header
        is_its_own = (header.digest, entry_under(header, entry)) == (run.block.finality.header.digest, run.entry)
        tally.expect(is_its_own, "the proof of", name, "has another's receipt")
        tally.verify(f"the receipt of {name}", verification.check_finality, finality, history.genesis)
        tally.verify(
            f"the receipt of {name}", verification.check_range, [digest(b"\0" + entry)], index, header.entries, *path
        )


def the_verifier_takes_true_proofs_and_no_others(history, tally):
    for _, altered, code in history.notes["verified"]:
        tally.expect(code == (1 if altered else 0), "`tidewater verify` gave", code, "with this altered:", altered)


def any_message_can_be_proved_with_one_aggregate(history, tally):
    """Deliveries carry batch votes, so the validators make these BLS votes only because the gateway asks."""
    for answer in answers(history, tally, "aggregate"):
        name, data = answer.subject, bytes.fromhex(answer.told["proof"])
        if proof := tally.verify(f"the aggregate proof of {name}", read, "outcome_proof", data):
            kind, _, chain, certificate, excerpt, *_ = proof
            is_its_own = kind == CERTIFIED and excerpt[:3] == name and [*bodies(excerpt)] == [history.arrival(*name)[1]]
            tally.expect(is_its_own, "the aggregate proof of", name, "is another's")
            tally.expect(isinstance(certificate.signature, bytes), "the proof of", name, "is no aggregate")
            tally.verify(
                f"the proof of {name}", verification.check_message, chain, certificate, excerpt, history.genesis
            )


def an_adoption_reopens_exactly_what_was_forged(history, tally):
    """In as many pages as that takes. Check 2 then sees that the lane goes back, and what it applies there."""
    most = 0
    for source, destination in history.lanes if history.forged and "done" in history.scenes else ():
        items = (item for block in history.chains[destination] for item in block.submissions)
        pages = {it.resumption[1] for it in items if isinstance(it, Adoption) and it.proof.order.source == source}
        runs = (run.entry for run in history.arrivals[source, destination] if history.is_forged(run))
        forged, listed = {n for entry in runs for n in range(entry.start, entry.end)}, set().union(*pages)
        name, most = f"lane {source}/{destination}", max(most, len(pages))
        tally.expect(pages and listed == forged, name, "reopened", len(listed), "numbers for", len(forged), "forged")
        tally.expect(all(len(page) <= PAGE for page in pages), name, "has a page that is too long")
    if most:
        tally.expect(most > 1, "no adoption needed a second page")
        tally.figures = f"{most} pages at most"
