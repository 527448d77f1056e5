"""That a checkpoint commits to its branch: blocks name their parents, and the trail lists the checkpoints' blocks."""

from struct import pack

from ..formats import Convicted, Outcome, Vouched, digest, tagged

MOST_SUBMISSIONS, MOST_TRANSACTION_BYTES, MOST_BYTES = 96, 4 << 20, 24 << 20


def blocks_descend_and_keep_their_limits(history, tally):
    for ledger, chain in history.chains.items():
        before = None
        for block in chain:
            header, outline = block.finality.header, block.outline
            name = f"block {ledger}@{header.height}"
            own = tagged("block", outline.fields + b"".join(outline.ids)) == header.block
            tally.expect(own and outline.height == header.height, name, "is not its header's")
            tally.expect(not before or outline.parent == before.block, name, "does not name the block before")
            tally.expect(
                header.time_ms == max(outline.time_ms, before.time_ms if before else 0), name, "has another time"
            )
            small = outline.transaction_bytes <= MOST_TRANSACTION_BYTES and outline.size <= MOST_BYTES
            tally.expect(small and len(block.submissions) <= MOST_SUBMISSIONS, name, "is too large")
            remaining, outcomes = iter(outline.ids), (entry for entry in block.entries if isinstance(entry, Outcome))
            ordered = all(b"\0" + outcome.id in remaining for outcome in outcomes)
            tally.expect(ordered, name, "has outcomes that are not its transactions', in their order")
            before = header


def checkpoints_are_cut_when_there_is_news(history, tally, ledger):
    """Before its first checkpoint a ledger has nothing to compare with, so that one may come at any cut.

    A greeting, evidence or an operator's word earns a checkpoint even if no lane has moved.
    """
    told, earned, era = None, False, 0
    for block in history.chains[ledger]:
        header, earned = block.finality.header, earned or bool(block.outline.greetings)
        earned |= any(isinstance(entry, (Convicted, Vouched)) for entry in block.entries)
        sizes = [head.size for to, head in enumerate(header.outbound) if to != ledger]
        state, begins_era, era = (sizes, header.applied, header.adopted, header.epoch), header.era != era, header.era
        due = bool(header.next or begins_era or block.outline.cut and (earned or state != told))
        if told or header.cut:
            tally.expect(header.cut == due, f"header {ledger}@{header.height} has `is_checkpoint`", header.cut)
        if header.cut:
            told, earned = state, False


def the_trail_lists_each_checkpoint(history, tally):
    checkpoints = 0
    for ledger, chain in history.chains.items():
        size, peaks, root = 0, [], digest(b"")
        for header in (block.finality.header for block in chain):
            if header.cut:
                peaks.append(digest(b"\0" + pack(">HHQ", ledger, ledger, size) + header.block))
                size += 1
                while len(peaks) > size.bit_count():
                    peaks[-2:] = [digest(b"\1" + peaks[-2] + peaks[-1])]
                root = peaks[-1]
                for peak in reversed(peaks[:-1]):
                    root = digest(b"\1" + peak + root)
            tally.expect(header.outbound[ledger] == (size, root), f"header {ledger}@{header.height} has another trail")
        tally.expect(not history.arrivals.get((ledger, ledger)), "ledger", ledger, "applied its own trail")
        checkpoints_are_cut_when_there_is_news(history, tally, ledger)
        checkpoints += size
    tally.figures = f"{checkpoints:,} checkpoints"
