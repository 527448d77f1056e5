"""Uses the explorer in headless Chromium, as a person would.

usage: browse.py TIDEWATER URL [FOLDER FOR SCREENSHOTS]
The network in $TIDEWATER_DIR must be a local one with 4 validators, whose third ledger is PostgreSQL.
"""

import contextlib
import csv
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from http.client import HTTPConnection
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

HOSTILE = '<img src=x onerror="document.title=1"><script>document.title=1</script>\u202e'
binary, url, *screenshots = sys.argv[1:]
expect.set_options(timeout=180_000)


def tidewater(*words):
    subprocess.run([binary, *words], check=True, stdout=subprocess.DEVNULL)


def sees(page, text, shot=None):
    expect(page.locator("main")).to_contain_text(text)
    if shot and screenshots:
        page.screenshot(path=f"{screenshots[0]}/{shot}.png", full_page=True)


def search(page, query):
    page.get_by_role("searchbox").fill(query)
    page.keyboard.press("Enter")


def send(page, **fields):
    page.get_by_role("link", name="Send").click()
    for name, value in fields.items():
        page.fill(f"input[name={name}]", value)
    sees(page, "Send a transfer", "send")
    page.get_by_role("button", name="Send").click()


def a_hostile_reference_stays_text_and_its_proof_verifies(page):
    send(page, reference=HOSTILE, amount="12.50")
    sees(page, "12.50 EUR")
    sees(page, "frankfurt/DE89370400440532013000")
    sees(page, "took effect on ledger frankfurt", "applied")
    sees(page, HOSTILE[:-1] + r"\u{202e}")
    expect(page.locator("main img, main script")).to_have_count(0)
    with page.expect_download() as download:
        page.get_by_role("link", name="Download the proof").click()
    tidewater("verify", download.value.path())
    page.get_by_role("link", name="london → frankfurt").click()
    sees(page, "<img src=x", "lane")


def one_box_finds_accounts_transactions_and_messages(page):
    send(page, amount="12.505")
    sees(page, "12.505 is finer than EUR allows")
    send(page, amount="18446744073709551615")
    sees(page, "the account holds only", "transaction")
    transaction = page.url.split("#/transaction/")[1]
    for query, text in [
        ("1/7", "10,000,000,000.00 EUR"),
        ("frankfurt/DE89370400440532013000", "10,000,000,012.50 EUR"),
        ("london/frankfurt/0", "12.50 EUR"),
        ("london/paris/0", "there is no ledger paris"),
        (transaction, "failed"),
        ("0/1/0", "transfer"),
        ("0/1/99999", "there is no message"),
        ("<b>", "Nothing found"),
    ]:
        search(page, query)
        sees(page, text)
    page.get_by_role("link", name="Evidence").click()
    sees(page, "Nothing on record")


def a_statement_finds_a_reference_pages_and_downloads(page):
    search(page, HOSTILE)
    sees(page, "statement frankfurt")
    page.get_by_role("link", name="statement london").click()
    sees(page, "12.50 EUR", "statement")
    sees(page, HOSTILE[:40])
    expect(page.locator("main img, main script")).to_have_count(0)
    transfer = {"source": "london", "from": "11", "destination": "frankfurt", "to": "11", "asset": "EUR", "amount": "1"}
    for number in range(50):
        assert page.request.post(f"{url}/v1/faucet/transfers", data={**transfer, "reference": f"=ROW({number})"}).ok
    tidewater("send", "transfer", "--to", "frankfurt/11", "--amount", "1", "--reference", "=ROW(50)", "--wait")
    search(page, "frankfurt/11")
    page.get_by_role("link", name="Statement").click()
    sees(page, "=ROW(49)", "statement-of-account")
    page.get_by_role("link", name="Later messages").click()
    sees(page, "=ROW(50)")
    expect(page.locator("tbody tr")).to_have_count(1)
    with page.expect_download() as download:
        page.get_by_role("link", name="Download all as CSV").click()
    rows = list(csv.DictReader(download.value.path().read_text().splitlines()))
    assert [it["reference"] for it in rows] == [f"'=ROW({it})" for it in range(51)], rows
    page.get_by_label("Last day").fill("2020-01-31")
    page.get_by_role("button", name="Show").click()
    sees(page, "No message matches.")


def an_accounts_later_notices_are_a_link_away(page):
    for number in range(21):
        tidewater("send", "notice", "--to", "frankfurt/8", "--text", f"margin call {number}", "--wait")
    search(page, "frankfurt/8")
    page.get_by_role("link", name="Later notices").click()
    sees(page, "margin call 20")


def a_stuck_message_says_why_and_moves_on_by_itself(page):
    tidewater("nodes", "stop", "validator/0..1")
    send(page, to="1/99999999")
    sees(page, "2 of 3 votes, missing validator/0, validator/1", "stuck")
    page.get_by_role("link", name="Network").click()
    sees(page, re.compile("2 of 4 validators are voting, and 3 must: every lane is stalled.*See why"), "halted")
    page.locator(".banner a").click()
    tidewater("nodes", "start", "validator/0..1")
    sees(page, "its value is back on ledger london", "refunded")


def stall_london():
    """Stops two of its replicas, and leaves the newest block with both others.

    One stop of both could cut that block short. The gateway may have seen it, and then gets no nonce from the others.
    """
    nodes = json.loads(subprocess.check_output([binary, "nodes", "--json"]))["nodes"]
    _, second, third, fourth = (next(it for it in nodes if it["name"] == f"ledger/0/{index}") for index in range(4))

    def height(node):
        with contextlib.closing(HTTPConnection(node["metrics"])) as connection:
            connection.request("GET", "/metrics")
            return re.search(rb"\ntidewater_ledger_height (\d+)", connection.getresponse().read())[1]

    tidewater("nodes", "stop", "ledger/0/0")
    os.kill(fourth["pid"], signal.SIGSTOP)
    try:
        deadline, before = time.monotonic() + 180, None
        while len(heights := {height(second), height(third)}) > 1 or heights != before:
            assert time.monotonic() < deadline, f"two replicas stay at the heights {heights}"
            before = heights
            time.sleep(0.2)
        tidewater("nodes", "stop", "ledger/0/1")
    finally:
        os.kill(fourth["pid"], signal.SIGCONT)


def a_transaction_that_no_block_holds_says_why(page):
    stall_london()
    send(page)
    sees(page, "cannot tell whether transaction")
    search(page, re.search("0/[0-9a-f]{64}", page.locator("main").inner_text())[0])
    sees(page, "ledger london has made no block", "submitted")
    tidewater("nodes", "start", "ledger/0/0..1")
    sees(page, "accepted")


def a_refund_over_the_cap_is_shown_in_suspense_until_it_is_paid_out(page):
    keys = [f"--key={os.environ['TIDEWATER_DIR']}/faucet/governor-0-{index}.key" for index in (0, 1)]
    tidewater("send", "transfer", "--from", "1/5", "--to", "0/5", "--amount", "10000000.00", "--wait")
    tidewater("limits", "set", "1/0", "--cap", "0", *keys)
    send(page, to="1/99999999", amount="7.77")
    sees(page, "its value awaits a pay-out by the governors of ledger london", "suspended")
    page.get_by_role("link", name="Limits").click()
    sees(page, "7.77 EUR to pay out", "limits")
    tidewater("limits", "pay-out", "1/0", "--claim", "0", *keys)
    expect(page.locator("main")).not_to_contain_text("to pay out")
    tidewater("limits", "set", "1/0", "--cap", "10000000000.00", *keys)


def a_database_has_messages_and_proofs_but_no_account_pages(page):
    send(page, to="new-york/7", amount="3.25")
    sees(page, "took effect on ledger new-york", "database")
    expect(page.get_by_role("link", name="new-york/7")).to_have_count(0)
    with page.expect_download() as download:
        page.get_by_role("link", name="Download the proof").click()
    tidewater("verify", download.value.path())
    send(page, to="new-york/nobody", amount="4.75")
    sees(page, "its value is back on ledger london")
    page.get_by_role("link", name="new-york/london/").click()
    sees(page, "took effect on ledger london")
    page.get_by_role("link", name="new-york → london").click()
    sees(page, "4.75 EUR")
    search(page, "new-york/7")
    sees(page, "connected through an agent")


def evidence_names_its_validator_and_verifies(page):
    tidewater("nodes", "stop", "validator/3")
    Path("nobody.toml").write_text("validators = []")
    config = next(Path(os.environ["TIDEWATER_DIR"]).glob("hosts/local/**/validator-3.toml"))
    attack = "attack validator --behaviour equivocate --conspiracy nobody.toml --tally tally --config"
    harness = Path(binary).with_name("tidewater-harness")
    with subprocess.Popen([harness, *attack.split(), config]) as liar:
        try:
            # It lies only about new checkpoints, and only to those who have connected by then.
            for _ in range(20):
                send(page)
                sees(page, "took effect")
                time.sleep(1)
                if Path("tally").exists() and json.loads(Path("tally").read_text())["sent"]:
                    break
            page.get_by_role("link", name="Evidence").click()
            sees(page, "validator/3", "evidence")
        finally:
            liar.kill()
    with page.expect_download() as download:
        page.get_by_role("link", name="Download the evidence").first.click()
    tidewater("evidence", "verify", download.value.path())


with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.set_default_timeout(180_000)
    complaints = []
    page.on("pageerror", complaints.append)
    page.on("console", lambda it: re.search("status of 4(04|22)", it.text) or complaints.append(it.text))
    page.on("request", lambda it: it.url.startswith(url) or complaints.append(it.url))
    page.goto(url)
    sees(page, "4 of 4 vote")
    claims = [
        a_hostile_reference_stays_text_and_its_proof_verifies,
        one_box_finds_accounts_transactions_and_messages,
        a_statement_finds_a_reference_pages_and_downloads,
        an_accounts_later_notices_are_a_link_away,
        a_stuck_message_says_why_and_moves_on_by_itself,
        a_transaction_that_no_block_holds_says_why,
        a_refund_over_the_cap_is_shown_in_suspense_until_it_is_paid_out,
        a_database_has_messages_and_proofs_but_no_account_pages,
        evidence_names_its_validator_and_verifies,
    ]
    for claim in claims:
        claim(page)
        if claim is a_transaction_that_no_block_holds_says_why:  # Only there does a ledger fail to answer.
            complaints[:] = [it for it in complaints if "status of 503" not in str(it)]
        assert not complaints and page.title() == "Tidewater", (claim.__name__, complaints)
    print(f"{len(claims)} passed, 0 failed")
