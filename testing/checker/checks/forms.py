"""What rules 2 add to a header: its form, its history of checkpoints and its lane logs."""

from collections import defaultdict
from struct import pack

from ..formats import Adopted, Applied, HandedOver, Outcome, Passed, checkpoint_digest, checkpoint_of
from ..hashing import tagged
from ..rows import EMPTY, LogHead, rules_of, signed_height


def a_header_has_the_form_of_its_committees_rules(history, tally):
    committees = history.committees()
    for ledger, chain in history.chains.items():
        chained = bytes(32)
        for header in (block.finality.header for block in chain):
            name = f"header {ledger}@{header.height}"
            if committee := committees.get(header.committee):
                tally.expect(rules_of(header) == committee.rules, name, "has another form")
            if header.rows:
                own = header.applied[ledger], header.adopted[ledger], header.settled[ledger]
                tally.expect(own == (EMPTY, 0, 0), name, "has an own row that is not empty")
                tally.expect(header.history == chained, name, "has another history")
                if header.cut:
                    chained = tagged("history", chained + checkpoint_digest(checkpoint_of(header)))


def a_lane_log_leaves_out_no_event_and_no_number(history, tally):
    for ledger, chain in history.chains.items():
        logs, cursors = defaultdict(LogHead), defaultdict(int)
        for block in chain:
            header = block.finality.header
            sizes = {peer: head.size for peer, head in enumerate(header.applied)}
            if header.rows:
                name = f"header {ledger}@{header.height}"
                for entry, leaf in zip(block.entries, block.leaves):
                    if not isinstance(entry, (Outcome, HandedOver)):
                        logs[entry[0]] = extended(logs[entry[0]], header, leaf)
                    if isinstance(entry, (Applied, Passed)):
                        tally.expect(entry.start == cursors[entry.source], name, "jumps to", entry)
                        cursors[entry.source] = entry.end
                    elif isinstance(entry, Adopted):
                        cursors[entry.source] = entry.head.size
                tally.expect(header.log_heads == tuple(logs[peer] for peer in sizes), name, "has other lane logs")
                tally.expect(sizes == {peer: cursors[peer] for peer in sizes}, name, "moves a cursor without an event")
            cursors.update(sizes)


def extended(log, header, leaf):
    link = tagged("lane-log", log.link + pack(">QQ", signed_height(header), header.time_ms) + leaf)
    return log._replace(count=log.count + 1, link=link)
