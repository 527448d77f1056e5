"""The part of check.py that holds statements and webhooks against the verified receipts (P376 to P390)."""

import bisect
import itertools
import math
import re
from collections import Counter, defaultdict
from decimal import Decimal
from types import SimpleNamespace
from typing import NamedTuple

EVENTS = ("statement", "sample", "search", "closing page", "closing statement", "webhook")
ALL = "all"
# After a fault an archive has as long to catch up as a lane.
CATCH_UP_S = 10


class Message(NamedTuple):
    """One of ours, as we ordered it. `None` stands for what we cannot foretell."""

    sender: str
    recipient: str
    kind: str
    asset: int | None = None
    amount: int | None = None
    data: str | None = None
    final_at: float = math.inf
    final_ms: int | None = None


def name_of(row):
    return tuple(map(int, row["message"].split("/")))


def is_in_gap(name, gaps, missing="messages"):
    lane_gaps = (it for it in gaps if (it["source"], it["destination"], it["missing"]) == (*name[:2], missing))
    return any(it["start"] <= name[2] < it["end"] for it in lane_gaps)


def logged_gaps(log):
    """The gaps of messages in an archive's log. One may have been filled before anybody asked."""
    found = re.findall(r"missing=Messages lane=(\d+)/(\d+) sequences=Sequence\((\d+)\)..Sequence\((\d+)\)", log)
    keys = "source", "destination", "start", "end"
    return [dict(zip(keys, map(int, it)), missing="messages") for it in set(found)]


class Statements:
    """`facts` has what check.py has found: our messages, their receipts, the headers and the faults."""

    def __init__(self, events, facts: SimpleNamespace):
        self.facts, self.flag, self.counts, self.truth = facts, facts.flag, facts.counts, facts.truth
        self.events = defaultdict(list)
        for it in events:
            self.events[it["e"], *it["about"][:2]].append(it)
        self.ledgers = {number: it for number, it in facts.ledgers.items() if "archive" in it}
        self.ours = dict(self._our_messages())
        self.gaps = defaultdict(list)
        # A row from one of these was recovered, and so is exempt from the order of time.
        self.lost = defaultdict(list, facts.logged_gaps)
        self.totals = defaultdict(lambda: ([], []))
        for (ledger, _), header in sorted(facts.headers.items()):
            self.totals[ledger][0].append(header.time_ms)
            peers = (it for peer, it in enumerate(zip(header.applied, header.outbound)) if peer != ledger)
            self.totals[ledger][1].append(sum(applied[0] + sent[0] for applied, sent in peers))

    def _our_messages(self):
        for name, entry in self.facts.mine.items():
            if not (order := entry.get("o")):
                continue
            ends, receipt = (entry["s"]["account"], order["to"]), self.truth(name)
            kind = "transfer" if order["amount"] else "call" if order.get("fuel") else "notice"
            value = (order["asset"], order["amount"]) if order["amount"] else (None, None)
            data = order["mark"].encode().hex()
            yield name, Message(*ends, kind, *value, data, entry["final_at"], entry["final_ms"])
            if back := entry.get("back"):
                kind = "refund" if order["amount"] else "refusal"
                yield back, Message(*ends[::-1], kind, *value, None, receipt.t, receipt.header.time_ms)
            if reply := receipt and receipt.replies.get(name[2]):
                yield reply, Message(*ends[::-1], "reply", final_at=receipt.t, final_ms=receipt.header.time_ms)

    def _due(self, ledger, account):
        """Our messages of this account, each with the time from which we knew that the ledger had it."""
        due = []
        for name, it in self.ours.items():
            if name[0] == ledger and account in (ALL, it.sender):
                due.append((it.final_at, name))
            elif name[1] == ledger and account in (ALL, it.recipient) and (receipt := self.truth(name)):
                due.append((receipt.t, name))
        return sorted(due)

    def _value(self, body):
        asset = body["amount"] and [it.name for it in self.facts.assets].index(body["asset"])
        return asset, body["amount"] and int(Decimal(body["amount"]).scaleb(self.facts.assets[asset].decimals))

    def _had_fault(self, start, end, ledgers, pattern=""):
        """Whether a fault beyond the promise, new keys or a fault of these ledgers' archives reaches into this time."""
        archives = {f"{kind}/{it}" for it in ledgers for kind in ("archive", "ledger")}
        faults = (it for it in self.facts.faults if it["start"] < end and start < it["end"] + CATCH_UP_S)
        return any(archives & set(it["who"]) and pattern in it["name"] or it["beyond"] and not pattern for it in faults)

    def _outcomes(self, name, ledger, page):
        """Those that a row may show."""
        receipt, is_sent = self.truth(name), name[0] == ledger
        allowed = {"pending"} | ({"unknown"} if is_in_gap(name, page.gaps, "outcomes") else set()) if is_sent else set()
        if name[2] not in receipt.refusals:
            return allowed | {"delivered"}
        _, back, is_refunded = receipt.refusals[name[2]]
        refund = is_sent and is_refunded and self.truth((name[1], name[0], back))
        if is_sent and is_refunded and is_in_gap((name[1], name[0], back), page.gaps):
            return allowed | {"unknown"}
        if not refund:
            return (
                allowed | {"refused"} | ({"refunded"} if is_sent and is_refunded and name not in self.ours else set())
            )
        if page.is_complete and refund.t < page.asked:
            return {"refunded"}
        return allowed | {"refused"} | ({"refunded"} if refund.header.time_ms <= page.time_ms else set())

    def _on_time(self, ledger, rows):
        return [it for it in rows if not is_in_gap(name_of(it), self.lost[ledger])]

    def check_row(self, row, ledger, account, page):
        name, body, where = name_of(row), row["body"], page.where
        ours, is_sent = self.ours.get(name), name[0] == ledger
        self.counts["rows of statements"] += 1
        if ledger not in name[:2] or account not in (ALL, body["from" if is_sent else "to"]):
            self.flag("P388 another's row", name, where)
        if receipt := self.truth(name):
            self.counts[f"rows with outcome {row['outcome']}"] += 1
            if row["outcome"] not in self._outcomes(name, ledger, page):
                self.flag("P377 outcome", row["outcome"], name, where)
        due_ms = ours and ours.final_ms if is_sent else receipt and receipt.header.time_ms
        # A database's or a chain's send gets a later time if its block was pruned unread.
        may_be_later = is_sent and self.gaps[ledger] and {"url", "application"} & self.ledgers[ledger].keys()
        # Any other row must say so, with a period that has the true time.
        may_be_later = (
            may_be_later or is_sent and row["earliest_ms"] is not None and row["earliest_ms"] <= (due_ms or 0)
        )
        is_dated = row["time_ms"] == due_ms or may_be_later and row["time_ms"] > (due_ms or 0)
        if due_ms and not is_dated and not is_in_gap(name, page.gaps, "times"):
            self.flag("P377 time", name, row["time_ms"], due_ms, where)
        if ours:
            shown = body["from"], body["to"], body["kind"], *self._value(body), ours.data and body["data"]
            if shown != ours[:6]:
                self.flag("P377 body", name, shown, ours, where)
        # The transfers that funded our senders have no reference.
        elif account != ALL and body["data"] and not self.facts.has_unheard:
            self.flag("P377 a row that we never sent", row, where)

    def check_page(self, event):
        answer, (ledger, account, *_) = event["answer"], event["about"]
        where = f"{event['e']} of {ledger}/{account} {self.facts.at(event)}"
        page = SimpleNamespace(**answer, is_complete=answer["complete"], asked=event["t0"], where=where)
        self.gaps[ledger] += [it for it in page.gaps if it not in self.gaps[ledger]]
        if page.is_complete and (page.more or page.gaps):
            self.flag("P377 complete, and lacks something", where)
        for row in page.items:
            self.check_row(row, ledger, account, page)
        for key, rows in ("position", page.items), ("time_ms", self._on_time(ledger, page.items)):
            for a, b in itertools.pairwise(rows):
                if a[key] > b[key] or a["position"] == b["position"]:
                    self.flag("P389 order", a["message"], b["message"], where)
        if account == ALL and event["e"] != "search" and not page.gaps:
            self.check_run(page.items, ledger, where)
        return page

    def check_run(self, rows, ledger, where):
        """Everybody's rows skip no number, and as many precede them as the signed headers count."""
        times, totals = self.totals[ledger]
        last, lost = {}, self.lost[ledger]
        most_lost = sum(it["end"] - it["start"] for it in lost)
        for offset, row in enumerate(rows):
            name, position = name_of(row), row["position"]
            previous, is_late = last.get(name[:2], name[2] - 1), is_in_gap(name, lost)
            follows = previous < name[2] and all(
                is_in_gap((*name[:2], it), lost) for it in range(previous + 1, name[2])
            )
            if position != rows[0]["position"] + offset or not (follows or is_late):
                self.flag("P377 a lane's rows skip or repeat", name, where)
            if is_late:
                continue
            last[name[:2]] = name[2]
            before, after = bisect.bisect_left(times, row["time_ms"]), bisect.bisect_right(times, row["time_ms"])
            if (
                before
                and position < totals[before - 1] - most_lost
                or after < len(totals)
                and position >= totals[after]
            ):
                self.flag("P377 too few or too many earlier rows", name, position, where)

    def check_follower(self, ledger, account, due):
        """Returns the rows that it has read since its last start."""
        rows, seen, unchecked = [], set(), due[::-1]
        for event in self.events["statement", ledger, account]:
            if event["status"] == 410:
                self.counts["cursors refused"] += 1
                if not self._had_fault(0, event["t"], [ledger], "disk"):
                    self.flag("P389 a good cursor is refused", ledger, account, self.facts.at(event))
                rows, seen, unchecked = [], set(), due[::-1]
                continue
            page = self.check_page(event)
            self.counts["pages after a cursor"] += bool(rows and page.items)
            for row in page.items:
                if name_of(row) in seen or rows and row["position"] <= rows[-1]["position"]:
                    self.flag("P389 a row is repeated", row["message"], page.where)
                seen.add(name_of(row))
                rows.append(row)
            while page.is_complete and unchecked and unchecked[-1][0] < page.asked:
                if (name := unchecked.pop()[1]) not in seen:
                    self.flag("P377 complete without a known message", name, page.where)
        return rows

    def check_closing(self, ledger, account, due, followed):
        closings = self.events["closing statement", ledger, account]
        if not closings or not closings[0]["answer"]:
            return self.flag("P380 no statement at the end", ledger, account)
        page = self.check_page(closings[0])
        names = Counter(map(name_of, page.items))
        self.counts["our messages in statements"] += len(due)
        if not page.is_complete and not page.gaps or any(it["outcome"] == "pending" for it in page.items):
            self.flag("P380 never caught up", page.where)
        if repeated := [name for name, count in names.items() if count > 1]:
            self.flag("P377 listed twice", repeated[:3], page.where)
        if lacking := [name for _, name in due if name not in names and not is_in_gap(name, page.gaps)]:
            self.flag("P377 not listed" if account == ALL else "P388 not listed", len(lacking), lacking[:3], page.where)
        read = [it["message"] for it in followed if not page.gaps or name_of(it) in names]
        if read != [it["message"] for it in page.items]:
            self.flag("P389 a follower has other rows", len(read), len(page.items), page.where)
        if account != ALL and closings[0]["csv"] != [[it["position"], it["outcome"]] for it in page.items]:
            self.flag("P377 the CSV differs", page.where)
        if account == ALL and not page.gaps and not self.lost[ledger]:
            self.check_caps(ledger, page.items)
        return page

    def check_caps(self, ledger, rows):
        """No block leaves a position above its cap. A refund that leaves does not lower one."""
        positions = Counter()
        for _, block in itertools.groupby(rows, lambda it: it["time_ms"]):
            for row in block:
                (source, destination, _), (asset, amount) = name_of(row), self._value(row["body"])
                if source == ledger and row["body"]["kind"] == "transfer":
                    positions[destination, asset] -= amount
                elif source != ledger and amount and row["outcome"] == "delivered":
                    positions[source, asset] += amount
            for (peer, asset), position in positions.items():
                if asset == self.facts.homeless and position > self.facts.cap - 1000:
                    self.counts["blocks at the cap of an asset without a home"] += 1
                if position > self.facts.cap:
                    return self.flag("P381 above the cap", ledger, peer, asset, position)
        return None

    def check_searches(self, ledger):
        by_reference = {it.data: name for name, it in self.ours.items() if it.kind == "transfer"}
        for event in self.events["search", ledger, ALL]:
            page, name = self.check_page(event), by_reference.get(event["about"][3].encode().hex())
            found = [name_of(it) for it in page.items]
            self.counts["searches that were complete"] += page.is_complete
            if name and found != [name] and (found or page.is_complete):
                self.flag("P377 search", name, found, page.where)

    def check_webhook(self, ledger, account, due, closing):
        booked, ids, missed, where = {}, {}, [], f"webhook {ledger}/{account}"
        for it in self.events["webhook", ledger, account]:
            if not (event := it["event"]):
                self.flag("P390 signature", it["id"], where)
            elif event["type"] == "credits.missed":
                missed += event["data"]["gaps"]
            elif event["type"] != "credit":
                self.flag("P378 an event without a cause", event, where)
            else:
                row, name = event["data"], name_of(event["data"])
                self.counts["credits posted again" if name in booked else "credits posted"] += 1
                if ids.setdefault(it["id"], name) != name or booked.setdefault(name, (it["id"], row))[0] != it["id"]:
                    self.flag("P378 id", name, it["id"], where)
                if name[1] != ledger or row["outcome"] != "delivered" or not row["body"]["amount"]:
                    self.flag("P378 no credit", row, where)
                page = SimpleNamespace(gaps=[], is_complete=False, time_ms=row["time_ms"], where=where)
                self.check_row(row, ledger, account, page)
        credits = {
            it for _, it in due if it[1] == ledger and self.ours[it].amount and it[2] not in self.truth(it).refusals
        }
        listed = [it for it in closing.items if it["outcome"] == "delivered" and it["body"]["amount"]]
        listed = [name for name in map(name_of, listed) if name[1] == ledger]
        if lacking := sorted(it for it in credits.union(listed) if it not in booked and not is_in_gap(it, missed)):
            is_behind = set(lacking) == set(listed[-len(lacking) :])
            rule = "P380 a webhook is still behind" if is_behind else "P378 credits never posted"
            self.flag(rule, len(lacking), lacking[:3], where)
        on_time = self._on_time(ledger, [row for _, row in booked.values()])
        both = set(map(name_of, on_time)) & set(listed)
        is_by_time = all(a["time_ms"] <= b["time_ms"] for a, b in itertools.pairwise(on_time))
        if not is_by_time or [it for it in booked if it in both] != [it for it in listed if it in both]:
            self.flag("P378 order", where)

    def check_gaps(self, ledger):
        """A gap needs faults that left the archive no calm moment before the pruning."""
        for gap in self.gaps[ledger]:
            self.counts["gaps"] += 1
            start = gap["from_ms"] / 1000
            moments = (start + it for it in range(int(self.facts.retention) - CATCH_UP_S))
            is_unexplained = any(not self._had_fault(it, it + CATCH_UP_S, [ledger]) for it in moments)
            if is_unexplained and not self._had_fault(start, math.inf, [ledger], "disk"):
                self.flag("P380 a gap without a cause", ledger, gap)

    def check_old_answers(self):
        """Once a lane's page or stream is too old, an archive must answer in its place."""
        pruned = defaultdict(list)
        for it in self.facts.too_old:
            if it["e"] in ("page", "broken") and it["about"][2] is not None:
                pruned[it["about"][:2]].append(it)
        for name, answers in self.facts.statuses.items():
            since = min((it["t"] for it in pruned[name[:2]] if it["about"][2] >= name[2]), default=math.inf)
            self.counts["statuses of pruned messages"] += sum(
                since < it["t0"] and it["answer"]["stage"] in ("applied", "refused", "refunded") for it in answers
            )
        for it in self.facts.too_old:
            name = it["about"]
            if it["e"] not in ("message", "status", "proof") or self._had_fault(it["t0"], it["t"], name[:2]):
                continue
            keepers = [self.gaps[end] for end in name[:2] if end in self.ledgers]
            if any(not is_in_gap(name, gaps) and not is_in_gap(name, gaps, "outcomes") for gaps in keepers):
                self.flag("P376 too old, though archived", it["e"], name, self.facts.at(it))

    def check(self):
        for ledger, own in self.ledgers.items():
            for account in own["senders"] + own["sinks"] + [ALL] * (own["archive"] == "whole"):
                due = self._due(ledger, account)
                if closing := self.check_closing(ledger, account, due, self.check_follower(ledger, account, due)):
                    self.check_webhook(ledger, account, due, closing)
            for event in self.events["sample", ledger, ALL]:
                if event["status"] == 200:
                    self.check_page(event)
            self.check_searches(ledger)
            self.check_gaps(ledger)
        self.check_old_answers()
