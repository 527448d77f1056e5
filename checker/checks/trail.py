"""That a checkpoint commits to its branch: blocks name their parents, and the trail lists the checkpoints' blocks."""

from struct import pack

from ..formats import digest, tagged

MOST_ITEMS, MOST_SUBMISSIONS, MOST_TRANSACTION_BYTES = 8192, 96, 4 << 20


def blocks_descend_and_keep_their_limits(history, tally):
    for ledger, chain in history.chains.items():
        before = None
        for block in chain:
            header, outline = block.finality.header, block.outline
            name = f"block {ledger}@{header.height}"
            if not block.submissions:  # The documents do not say what a submission's id is.
                tally.expect(tagged("block", outline.hashed) == header.block, name, "is not its header's")
            if before:
                tally.expect(outline.parent == before.block, name, "does not name the block before")
                tally.expect(header.time_ms == max(outline.time_ms, before.time_ms), name, "has another time")
            small = outline.items <= MOST_ITEMS and outline.transaction_bytes <= MOST_TRANSACTION_BYTES
            tally.expect(small and len(block.submissions) <= MOST_SUBMISSIONS, name, "is too large")
            before = header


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
        checkpoints += size
    tally.figures = f"{checkpoints:,} checkpoints"
