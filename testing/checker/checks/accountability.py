"""Who signed what, who is blamed for it, and what follows."""

from functools import partial

from .. import verification
from ..formats import Adoption, Applied, Certificate, Frozen, checkpoint_of, read
from .gateway import answers


def conflicting_certificates_name_the_guilty(history, tally):
    """The checker only hands in a delivery. The network has to find the conflict, and make the evidence."""
    seats = len(history.genesis.committee)
    needed, evidence = 2 * verification.quorum(seats) - seats, history.evidence()
    guilty = partial(verification.guilty, genesis=history.genesis, terms=history.terms())
    for source in sorted({forged.source for forged in history.forged}):
        for ledger in history.ledgers:
            about = [e for held, e in evidence if held == ledger and checkpoint_of(e.first).source == source]
            named = max((len(tally.verify("evidence", guilty, e) or ()) for e in about), default=0)
            tally.expect(named >= needed, f"ledger {ledger} names", named, "for the forgery of source", source)
        pairs = any(isinstance(e.first, Certificate) and isinstance(e.second, Certificate) for e in about)
        tally.figures += f"source {source}: {named} named, by {'two certificates' if pairs else 'a finality proof'}. "


def evidence_is_valid_and_spares_the_honest(history, tally):
    named, terms = set(), history.terms()
    for ledger, evidence in history.evidence():
        guilty = (
            tally.verify(f"evidence on ledger {ledger}", verification.guilty, evidence, history.genesis, terms) or set()
        )
        tally.expect(guilty <= history.stolen, "evidence on ledger", ledger, "names an honest key")
        named |= guilty
    # Of each four impostors, one equivocates. A small run may be too slow to hear them all.
    for seat, member in enumerate(history.genesis.committee) if history.timed and "done" in history.scenes else ():
        if history.name_of(member) in history.impostors and seat % 4 == 0:
            tally.expect(member.key in named, "validator", seat, "equivocated, and is not named")
    if history.stolen:
        tally.figures = f"{len(named)} of {len(history.stolen)} stolen keys named"


def honest_validators_sign_only_what_is_final(history, tally):
    """Final checkpoints of one chain cannot clash. The votes' signatures are not checked: TLS says who sent them."""
    for node, data in history.votes:
        if node not in history.impostors:
            checkpoint = read("vote", data).checkpoint
            final = history.header(checkpoint.source, checkpoint.height)
            if final or "done" in history.scenes:
                honest = final and final.cut and checkpoint_of(final) == checkpoint
                tally.expect(honest, node, f"signed a false checkpoint {checkpoint.source}@{checkpoint.height}")


def only_a_convicted_source_is_frozen(history, tally):
    convicted = {forged.source for forged in history.forged}
    for ledger, chain in history.chains.items():
        frozen, ever = set(), set()
        for block in chain:
            frozen -= {item.proof.order.source for item in block.submissions if isinstance(item, Adoption)}
            for entry in block.entries:
                if isinstance(entry, Frozen):
                    justified = entry.source in convicted - ever
                    tally.expect(justified, "ledger", ledger, "froze source", entry.source, "without cause")
                    frozen.add(entry.source), ever.add(entry.source)
                elif isinstance(entry, Applied):
                    tally.expect(entry.source not in frozen, "ledger", ledger, "applied from frozen", entry.source)
        tally.expect(ever >= convicted - {ledger}, "ledger", ledger, "froze only", ever, "of", convicted)


def committees_change_by_handover(history, tally):
    left = {name for _, names in history.notes["rotated"] for name in names}
    for ledger, chain in history.handovers().items():
        if term := tally.verify(
            f"the handovers of ledger {ledger}", verification.follow, chain, ledger, history.genesis
        ):
            (era, epoch, committee), tip = term, history.tip(ledger)
            seated = (tip.era, tip.epoch, tip.committee) == (era, epoch, committee.digest)
            tally.expect(seated, "ledger", ledger, "has a committee that its handovers do not lead to")
            stayed = left & {history.name_of(member) for member in committee}
            tally.expect(epoch == len(history.notes["rotated"]) and not stayed, "ledger", ledger, "is in epoch", epoch)


def exported_evidence_needs_only_genesis(history, tally):
    """The gateway lists what each ledger holds, with a chain that leads from genesis to the accused committee."""
    genesis, terms, listed = history.genesis, history.terms(), set()

    def verify(data):
        evidence, chain = read("offline_evidence", data)
        return evidence[:2], verification.guilty_offline(evidence, chain, genesis, terms)

    for item in (item for page in answers(history, tally, "evidence") for item in page.told["items"]):
        if verified := tally.verify(f"evidence {item['id']}", verify, bytes.fromhex(item["evidence"])):
            attestations, guilty = verified
            named = {bytes.fromhex(validator["key"]) for validator in item["validators"]}
            tally.expect(named == guilty, "evidence", item["id"], "is listed with other names than it proves")
            listed.add(attestations)
    for ledger, evidence in history.evidence() if "done" in history.scenes else ():
        tally.expect(evidence[:2] in listed, "the gateway leaves out evidence that ledger", ledger, "holds")


def a_void_proposal_gets_no_vote(history, tally):
    """A member keeps an expired proposal and reports it, which shows that the offer was otherwise valid."""
    held = set()
    for _, flaw, node, proposal, data in history.notes["void proposal"]:
        if tally.expect(report := read("rotation_reply", data), node, "is not undecided after a proposal", flaw):
            tally.expect(
                not (report.prepare or report.precommit or report.commit), node, "voted after a proposal", flaw
            )
            held |= {flaw for digest, *_ in report.proposals if digest == proposal}
    if history.notes["retired"]:
        tally.expect(held == {"expired"}, "of the void proposals, the validators took", held)
