"""Looks for payments in the explorer, in headless Chromium, on a network that has archives.

usage: browse_statements.py TIDEWATER [FOLDER FOR SCREENSHOTS [CLAIM ...]]
"""

import re
import time

from driver import IBAN, row, run, sees, until, visit
from playwright.sync_api import expect

GROUPS = "de89 3704 0044 0532 0130 00"


def pay(net, to="7", reference="", payer=7):
    """Returns the ids of the transaction and of its message, once london's archive has it."""
    ends = {"source": 0, "from": payer, "destination": 1, "to": to}
    receipt = net.get("faucet/transfers", {**ends, "amount": "1.00", "reference": reference})
    number = receipt["spans"][0]["start"]
    rows = f"ledgers/london/statement?account={payer}"
    until(lambda: f"0/1/{number}" in [it["message"] for it in net.get(rows)["items"]])
    return receipt["id"], f"london/frankfurt/{number}"


def search(page, query):
    page.get_by_role("searchbox").fill(query)
    page.keyboard.press("Enter")


def show(page, **fields):
    for name, value in fields.items():
        page.fill(f"main input[name={name}]", value)
    page.get_by_role("button", name="Show").click()


def a_statement_takes_an_account_as_it_is_printed_or_says_why_not(net, page):
    (_, own), (_, named), (_, other) = pay(net), pay(net, IBAN), pay(net, "9", payer=8)
    for ledger, account, message in [
        ("london", "london/7", own),
        ("london", "7 ", own),
        ("frankfurt", GROUPS, named),
    ]:
        visit(net, page, f"statement/{ledger}")
        expect(row(page, other)).to_have_count(1)
        show(page, account=account)
        expect(row(page, other)).to_have_count(0)
        expect(row(page, message)).to_have_count(1)
    show(page, account="london/7")
    sees(page, "an account of another ledger than frankfurt")
    show(page, account="7", **{"from": "2027-02-01", "to": "2027-01-01"})
    sees(page, "an earlier day")
    expect(page.get_by_label("First day")).to_have_value("2027-02-01")


def a_reference_is_found_though_it_looks_like_something_else(net, page):
    for reference in "1/2027", "01/2027", "0/27/0042", "001", "Frankfurt", "london/rent", "1/17":
        _, message = pay(net, reference=reference)
        until(lambda it=message: net.get(f"messages/{it}")["receipt"])
        visit(net, page)
        search(page, reference)
        page.get_by_role("link", name="statement london").click()
        expect(row(page, message)).to_have_count(1)
    search(page, "1/17")
    page.get_by_role("link", name="account 1/17").click()
    sees(page, "Holdings")


def a_search_says_which_archive_cannot_tell(net, page):
    pay(net, reference="INV-7")
    visit(net, page)
    with net.without("ledger/1/0..3"):
        search(page, "invented")
        sees(page, re.compile("Nothing found so far.*the archive of ledger frankfurt"))
    with net.without("archive/0"):
        search(page, "INV-7")
        sees(page, "the archive of ledger london does not answer")
        visit(net, page, "statement/london")
        sees(page, "the archive of ledger london does not answer")
    sees(page, "INV-7")


def an_open_statement_follows_its_rows(net, page):
    with net.without("relayer/0"):
        _, message = pay(net, payer=11)
        visit(net, page, "statement/london?account=11")
        expect(row(page, message)).to_contain_text("pending")
        page.get_by_label("Reference").fill("half typed")
    expect(row(page, message)).to_contain_text("delivered")
    expect(page.get_by_label("Reference")).to_have_value("half typed")


def a_refund_shows_in_lists_and_fits_a_small_laptop(net, page):
    transaction, message = pay(net, "GB33BUKB20201555555555", "Invoice 2027-0017", payer=12)
    pay(net, IBAN, payer=12)
    for route in "lane/london/frankfurt", f"transaction/{transaction}":
        visit(net, page, route)
        expect(row(page, message)).to_contain_text("refused refunded")
    page.set_viewport_size({"width": 1024, "height": 768})
    visit(net, page, "statement/london?account=12")
    expect(row(page, message).first).to_contain_text("refunded")
    sees(page, "Invoice 2027-0017", "laptop")
    cards = "[...document.querySelectorAll('.card')]"
    assert not page.evaluate(f"{cards}.some((it) => it.scrollWidth > it.clientWidth)")
    page.set_viewport_size({"width": 1280, "height": 720})


def a_form_that_waits_pays_once_whatever_its_user_looks_at_meanwhile(net, page):
    posts = []
    page.route("**/faucet/transfers", lambda it: posts.append(it))
    visit(net, page, "send")
    button = page.get_by_role("button", name="Send")
    page.fill("input[name=to]", f"frankfurt/{GROUPS}")
    button.click()
    sees(page, "Submitted")
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
    # The page's own reading, if it made one, began before this.
    page.evaluate("fetch('v1/network').then(() => fetch('v1/network'))")
    expect(button).to_have_attribute("aria-disabled", "true", timeout=1000)
    page.get_by_role("link", name="Limits").click()
    expect(page.locator("h1")).to_contain_text("Limits")
    page.get_by_role("link", name="Send").click()
    sees(page, "Submitted")
    button.dispatch_event("click")
    page.evaluate("fetch('v1/network')")
    assert len(posts) == 1, posts
    posts[0].continue_()
    sees(page, re.compile(f"took effect.*frankfurt/{IBAN}"))
    page.unroute("**/faucet/transfers")


def figures_that_were_read_long_ago_are_marked_when_they_arrive(net, page):
    held = []
    page.route("**/v1/limits*", lambda it: held.append(it))
    visit(net, page, "lane/london/frankfurt")
    until(lambda: page.wait_for_timeout(50) or held)
    # The page has its lane's figures, and waits for the rest.
    time.sleep(5.5)
    held[0].continue_()
    sees(page, "Standing")
    assert "old" in (page.locator("main").get_attribute("class") or "")
    page.unroute_all(behavior="ignoreErrors")
    visit(net, page)


run(
    [
        a_statement_takes_an_account_as_it_is_printed_or_says_why_not,
        a_reference_is_found_though_it_looks_like_something_else,
        a_search_says_which_archive_cannot_tell,
        an_open_statement_follows_its_rows,
        a_refund_shows_in_lists_and_fits_a_small_laptop,
        a_form_that_waits_pays_once_whatever_its_user_looks_at_meanwhile,
        figures_that_were_read_long_ago_are_marked_when_they_arrive,
    ],
    "--archives=true",
)
