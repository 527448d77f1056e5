"""Compares the explorer, in headless Chromium, with what happens to a network of its own.

usage: browse_faults.py TIDEWATER [FOLDER FOR SCREENSHOTS [CLAIM ...]]
"""

import json
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from driver import BINARY, IBAN, row, run, sees, until, visit
from playwright.sync_api import expect


def seconds(text):
    """The first duration in `text`, or 0."""
    found = re.search(r"([\d.,]+) (ms|s|min)\b", text)
    unit = {"ms": 0.001, "s": 1, "min": 60}
    return float(found[1].replace(",", "")) * unit[found[2]] if found else 0


def a_refused_payment_is_told_apart_wherever_it_is_listed(net, page):
    (_, paid), (transaction, refused) = net.pay(), net.pay("99999999")
    visit(net, page, "lane/london/frankfurt")
    expect(row(page, paid)).to_contain_text("applied")
    expect(row(page, refused)).to_contain_text("refused")
    visit(net, page, f"transaction/{transaction}")
    expect(page.locator("h1")).to_contain_text("1 refused")
    sees(page, f"Not delivered: {refused}", "refused-transaction")
    with net.without("relayer/0"):
        net.pay()
        due = [("applied", False), ("refused", True), ("pending", False)]

        def listed():
            items = net.get("lanes/london/frankfurt/messages")["items"][-3:]
            return [(it["outcome"], bool(it["reason"])) for it in items]

        until(lambda: listed() == due)


def a_focused_row_stays_the_same_payment(net, page):
    _, chosen = net.pay()
    visit(net, page, "lane/london/frankfurt")
    page.get_by_role("link", name=chosen, exact=True).first.focus()
    # More payments than the list has rows.
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda payer: net.pay(payer=payer), range(25)))
    sees(page, re.compile(f"Sent{int(chosen.split('/')[2]) + 26}Applied"), "held")
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_contain_text(f"Message{chosen}")


def search_finds_whatever_the_page_prints(net, page):
    transaction, message = net.pay()
    visit(net, page, f"message/{message}")
    sees(page, re.compile(r"tidewater verify \S+ --network network.toml"))
    short = page.locator("dd a[href*=transaction]").inner_text()
    digest = transaction.split("/")[1]
    for query, heading in [
        (short, f"Transaction{short}"),
        ("frankfurt", "Ledgerfrankfurt"),
        (short.split("/")[1], f"Transaction{short}"),
        ("de89 3704 0044 0532 0130 00", f"frankfurt/{IBAN}"),
        ("london/frankfurt", "Lanelondon → frankfurt"),
        (f" {message} ", f"Message{message}"),
        ("frankfurt → london", "Lanefrankfurt → london"),
    ]:
        page.get_by_role("searchbox").fill(query)
        page.keyboard.press("Enter")
        expect(page.locator("h1")).to_contain_text(heading)
    page.evaluate("localStorage.clear()")
    page.get_by_role("searchbox").fill(digest.upper())
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_contain_text(f"Transaction{short}")
    page.get_by_role("searchbox").fill("<img src=x>/%")
    page.keyboard.press("Enter")
    sees(page, "Nothing found")
    expect(page.locator("main img")).to_have_count(0)


def the_keyboard_alone_pays_a_payee_that_was_pasted_with_spaces(net, page):
    def tab_to(selector):
        for _ in range(30):
            if page.locator(f"{selector}:focus").count():
                return
            page.keyboard.press("Tab")
        raise AssertionError(f"Tab does not reach {selector}")

    visit(net, page)
    sees(page, "Validators")
    tab_to("#send")
    page.keyboard.press("Enter")
    sees(page, "Send a transfer")
    page.keyboard.press("Tab")
    expect(page.locator("input[name=from]")).to_be_focused()
    tab_to("input[name=to]")
    page.keyboard.type(" frankfurt/1 ")
    page.keyboard.press("Enter")
    sees(page, "took effect on ledger frankfurt")
    tab_to("a[href='#/account/frankfurt/1']")


def nothing_is_off_the_screen_of_a_phone(net, page):
    transaction, message = net.pay("99999999")
    page.set_viewport_size({"width": 390, "height": 800})
    for route, text in [
        ("", "Validators"),
        (f"message/{message}", "refunded"),
        (f"transaction/{transaction}", "refused"),
        ("lane/london/frankfurt", "refused"),
        ("ledger/london", "Lanes"),
        (f"account/frankfurt/{IBAN}", "Holdings"),
        ("limits", "empty"),
        ("send", "Reference"),
    ]:
        visit(net, page, route)
        sees(page, text, f"phone-{route.split('/')[0]}")
        hidden = page.evaluate(
            """[...document.querySelectorAll("html, .card")]
                .filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.innerText)"""
        )
        assert not hidden, (route, hidden)
    page.set_viewport_size({"width": 1280, "height": 720})


def the_page_says_that_it_is_old_while_the_gateway_hangs(net, page):
    visit(net, page)
    sees(page, "every lane is clear")
    net.up.send_signal(signal.SIGSTOP)
    try:
        # A request that merely timed out would take longer.
        expect(page.get_by_role("alert")).to_contain_text("out of date", timeout=30_000)
        sees(page, "", "hung")
    finally:
        net.up.send_signal(signal.SIGCONT)
    expect(page.get_by_role("alert")).to_be_hidden()


def the_page_says_all_that_health_says(net, page):
    def agrees(words, shot):
        def has_same_findings():
            verdict = json.loads(net.run("health --json", check=False).stdout)["verdict"]
            said = [it["text"] for it in verdict["findings"] if it["severity"] != "note"]
            shown = page.locator(".finding").all_inner_texts()
            return any(words in it for it in said) and set(said) <= set(shown)

        until(has_same_findings)
        sees(page, words, shot)

    visit(net, page)
    with net.without("ledger/1/3"):
        agrees("Not ready: ledger/1/3", "lost-replica")
    with net.without("relayer/0"):
        agrees("no relayer serves", "lost-relayer")
        net.pay()
        with net.without("ledger/0/0..3"):
            agrees("unreachable or produce no blocks: london", "lost-ledger")
            sees(page, "cannot tell what waits on london")
            assert "clear" not in page.locator(".figures").inner_text()
            visit(net, page, "account/london/7")
            sees(page, "a ledger does not answer")
            assert not re.search("tcp|os error|connect", page.locator("main").inner_text())


def the_latency_includes_a_payment_that_still_waits(net, page):
    def lane():
        return net.get("health")["lanes"][0]

    def is_quick():
        """Whether a new payment is quick and acknowledged, so that no earlier one is timed."""
        count = int(net.pay()[1].split("/")[2]) + 1
        until(lambda: lane()["acknowledged"] == count)
        return (lane()["latency_ms"] or 0) < 3000

    until(is_quick)
    visit(net, page)
    latency = page.locator(".figure", has_text="Latency").locator("b")
    with net.without("ledger/1/0..3"):
        began, (_, message) = time.monotonic(), net.pay()
        until(lambda: seconds(latency.inner_text()) >= 4)
        assert seconds(latency.inner_text()) <= time.monotonic() - began + 1
        sees(page, "", "waiting")
        net.pay()
    # Its delivery has a later certificate than the votes whose time is shown.
    visit(net, page, f"message/{message}")
    sees(page, "took effect")
    steps = {it["stage"]: it for it in net.get(f"messages/{message}")["timeline"]}
    height = steps["final"]["height"]
    sees(page, f"had signed for ledger london, at height {height:,}the validators' word")


def the_time_left_is_within_a_factor_of_two_or_absent(net, page):
    def estimates():
        """The page's and the command's, each with the times before and after its reading."""
        began = time.monotonic()
        shown = seconds(" ".join(page.get_by_text(re.compile(r" left$")).all_inner_texts()))
        printed = (json.loads(net.run("lanes --json").stdout)["lanes"][0]["left_ms"] or 0) / 1000
        return [(began, time.monotonic(), it) for it in (shown, printed) if it]

    visit(net, page)
    with net.without("validator/0..1"):
        # The lane has just moved, and now stands.
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda number: net.pay(payer=number % 100), range(BACKLOG)))
        sees(page, "every lane is stalled")
        assert estimates() == []
        net.run("nodes stop relayer/0")
    # This relayer brings 20 messages a second, so the drain lasts long enough to be watched.
    (net.folder / "nobody.toml").write_text("validators = []")
    attack = "attack relayer --behaviour trickle --conspiracy nobody.toml --tally tally --config"
    config = next(net.folder.glob("net/hosts/local/**/relayer-0.toml"))
    words, seen = [BINARY.with_name("tidewater-harness"), *attack.split(), config], []
    with subprocess.Popen(words, stderr=subprocess.DEVNULL, **net.options) as relayer:
        try:
            until(lambda: seen.extend(estimates()) or net.backlog() == 0)
        finally:
            relayer.kill()
    ended = time.monotonic()
    print("time left, real and shown:", [(round(ended - it[0], 1), it[2]) for it in seen[::4]])
    assert seen, "no estimate was ever shown"
    # A reading is up to two seconds old on the page, and so is the one that showed the end.
    wrong = [it for it in seen if not (ended - 2 - it[1]) / 2 <= it[2] <= 2 * (ended + 2 - it[0])]
    assert not wrong, (ended, wrong)
    net.run("nodes start relayer/0")


BACKLOG = 300
CLAIMS = [
    a_refused_payment_is_told_apart_wherever_it_is_listed,
    a_focused_row_stays_the_same_payment,
    search_finds_whatever_the_page_prints,
    the_keyboard_alone_pays_a_payee_that_was_pasted_with_spaces,
    nothing_is_off_the_screen_of_a_phone,
    the_page_says_that_it_is_old_while_the_gateway_hangs,
    the_page_says_all_that_health_says,
    the_latency_includes_a_payment_that_still_waits,
    the_time_left_is_within_a_factor_of_two_or_absent,
]

run(CLAIMS)
