# test: credits_in_a_gap_reach_every_cursor_and_webhook_once_the_other_ends_archive_answers
"""A database prunes two credits while its archive is down. The payer's archive returns later."""

from datetime import UTC, datetime

from fixture import expect, main, until, within
from pruning import network, prune
from receiver import Receiver
from statements import await_outcome, proven, references, statement


def check():
    net = network()
    receiver = Receiver(net, "archive/0")
    receiver.expects_gaps = True
    until("the archive", lambda: statement(net, "london").get("complete"))
    net.stop("archive/0")
    first = net.pay("frankfurt/1", "london/2", 3, "--reference", "first", "--wait")
    net.pay("frankfurt/1", "london/2", 4, "--reference", "second", "--wait")
    await_outcome(net, "frankfurt", "second", "delivered")
    applied_ms = proven(net, first)["applied_ms"]
    net.stop("archive/1")
    prune(net)

    net.start("archive/0")
    net.pay("frankfurt/1", "london/2", 5, "--reference", "later", "--wait")
    await_outcome(net, "london", "later", "delivered")
    found = until("a statement", lambda: (it := statement(net, "london/2"))["items"] and it)
    gaps = [(it["missing"], it["start"], it["end"]) for it in found["gaps"]]
    expect(gaps == [("messages", 0, 2)] and not found["complete"], f"the gaps are {gaps}")
    told = expect(within(60, lambda: receiver.gaps), "the webhook does not report the gap")
    expect((told[0]["start"], told[0]["end"]) == (0, 2), f"the webhook reports {told}")
    until("`health` to tell", lambda: "have gaps" in net.run("health", check=False).text)

    net.start("archive/1")
    expect(within(90, lambda: statement(net, "london/2").get("complete")), "the gap stays")
    since = statement(net, "london/2", "--after", found["next"])
    expect(references(since) == ["first", "second"], f"the cursor leads to {references(since)}")
    expect(since["items"][0]["time_ms"] == applied_ms, "a recovered credit has another time")
    day = datetime.fromtimestamp(applied_ms / 1000, UTC).date()
    of_day = statement(net, "london", "--from", day, "--to", day, "--reference", "first")
    expect(references(of_day) == ["first"], "a recovered credit is not on its day")
    wanted = ["later", "first", "second"]
    expect(within(90, lambda: receiver.booked() == wanted), f"it has booked {receiver.booked()}")

    net.stop("archive/0..1")
    net.start("archive/0")
    found = until("a statement", lambda: (it := statement(net, "london"))["items"] and it)
    expect(references(found) == wanted and not found["gaps"], f"after a restart it has {found}")
    expect(proven(net, first)["outcome"] == "delivered", "a recovered credit has no proof")


main(check)
