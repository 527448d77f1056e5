# test: a_filter_is_read_as_it_was_meant_or_refused_with_its_cause
#   bug: mistyped-filter-gave-the-whole-ledger
"""Every route refuses what it would ignore, and every client reads an account in the same forms."""

import base64
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import quote

from fixture import Bug, Network, expect, http, main, need, until, within
from proxies import fetch
from tidewater import Problem

IBAN = "DE89370400440532013000"
GROUPS = "de89 3704 0044 0532 0130 00"
WALLET = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
# A ledger, one of its accounts, what it is paid, and other ways to write it.
PAYEES = [
    ("frankfurt", "7", "1.00", ["frankfurt/7", "Frankfurt/7", "1/7", "7 ", "0x37"]),
    ("frankfurt", IBAN, "2.00", [f"frankfurt/{IBAN}", GROUPS, f"1/{GROUPS}", f"{IBAN} "]),
    ("new-york", "7", "3.00", ["new-york/7"]),
    ("new-york", "1/2027", "4.00", ["new-york/1/2027"]),
    ("new-york", "0x322f37", "5.00", ["new-york/2/7"]),
    ("3", WALLET, "6.00", [WALLET.lower(), f"3/{WALLET}", f"{WALLET} "]),
]
REFUSED = [
    ("frankfurt", "", "empty"),
    ("frankfurt", "frankfurt/", "empty"),
    ("frankfurt", "0x", "empty"),
    ("frankfurt", "london/7", "another ledger"),
    ("frankfurt", "frnakfurt/7", "no ledger"),
    ("frankfurt", "x" * 65, "at most 64"),
    ("new-york", "2/7", "may be an address"),
    ("new-york", "7 ", "space"),
    ("3", "7", "40 hexadecimal digits"),
    ("3", WALLET.replace("aA", "AA"), "checksum"),
]


def amounts(page):
    return [it["body"]["amount"] for it in page["items"] if it["body"]["kind"] == "transfer"]


def expect_refusal(net, path, words, post=None):
    status, answer = http(net.url + path, post)
    expect(status == 400 and words in answer["detail"], f"{path} gives {status}: {answer}")


def check_parameters(net):
    for template, methods in net.get("/openapi.json")[1]["paths"].items():
        path = re.sub(r"{\w+}", "0", template)
        expect_refusal(net, f"{path}?acount=7", "acount", {} if "post" in methods else None)
    statement = "/v1/ledgers/frankfurt/statement"
    for query, words in [
        ("?Account=7", "Account"),
        ("?account=7&last_day=2020-01-31", "last_day"),
        ("?account=7&account=8", "account"),
        ("?reference=M%FCller", "UTF-8"),
        (f".csv?after={net.get(statement)[1]['next']}", "after"),
    ]:
        expect_refusal(net, statement + query, words)
    transfer = {"source": 0, "from": 1, "destination": 1, "to": 1, "amount": "1", "ref": "INV-7"}
    expect_refusal(net, "/v1/faucet/transfers", "ref", transfer)


def check_account(net, client, ledger, address, amount, forms):
    statement = f"/v1/ledgers/{ledger}/statement"
    for form in address, *forms:
        query = f"?account={quote(form)}"
        status, page = net.get(statement + query)
        expect(status == 200 and amounts(page) == [amount], f"{ledger} has {page} for {form!r}")
        file = fetch(net.url, f"{statement}.csv{query}&partial=true")[2]
        expect(re.findall(r'"transfer".*"EUR","(.*?)"', file) == [amount], f"{form!r} has {file}")
        rows = client.reported_statement(ledger, form).rows
        found = [str(it.amount) for it in rows if it.kind == "transfer"]
        expect(found == [amount], f"Python has {rows} for {form!r}")
        has_ledger = "/" in form and form != address
        of = form if has_ledger else f"{ledger}/{form}"
        page = json.loads(net.run("statement", of, "--json", check=False).stdout)
        expect("items" in page and amounts(page) == [amount], f"`statement {of}` gives {page}")
        if ledger == "frankfurt":
            held = client.reported_balances(ledger, form)["EUR"]
            expect(held == net.balance(of) == net.balance(f"1/{address}"), f"{form!r} has {held}")


def check_webhooks(net):
    taken = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            taken.append(event["data"]["body"]["amount"])
            self.send_response(204)
            self.end_headers()

    server = HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    (secret := net.host / "keys/hook.secret").touch(0o600)
    secret.write_text(f"whsec_{base64.b64encode(bytes(32)).decode()}")
    table = "\n[[webhook]]\nname = 'core'\nsecret = 'keys/hook.secret'\n"
    table += f"url = 'http://127.0.0.1:{server.server_port}'\n"
    net.stop("archive/1", "archive/3")
    for node, account in ("archive/1", f"frankfurt/{GROUPS}"), ("archive/3", "0"):
        with open(net.config(node), "a") as file:
            file.write(f"{table}account = '{account}'\n")
    net.start("archive/1")
    expect(within(120, lambda: taken) and set(taken) == {"2.00"}, f"a webhook has {taken}")
    said = net.run("archive", "--config", net.config("archive/3"), check=False)
    expect(said.code and "40 hexadecimal digits" in said.text, f"the archive says: {said.text}")


def check():
    net = Network.local("reference,reference,postgres,evm", "--archives=true", replicas=1)
    client = net.client()
    for ledger, address, amount, _ in PAYEES:
        client.wait(client.pay(net.account(0, 1), f"{ledger}/{address}", amount, "EUR"))
    for ledger, _, amount, _ in PAYEES:
        path = f"/v1/ledgers/{ledger}/statement"
        until("the archive", lambda it=path, paid=amount: f"'{paid}'" in str(net.get(it)))
    need(IBAN in net.get("/v1/network")[1]["ledgers"][1]["addresses"], "no named account")

    check_parameters(net)
    for payee in PAYEES:
        check_account(net, client, *payee)
    for ledger, form, words in REFUSED:
        expect_refusal(net, f"/v1/ledgers/{ledger}/statement?account={quote(form)}", words)
    check_webhooks(net)
    try:
        client.reported_statement("frankfurt", reference="付" * 2000)
    except Problem as problem:
        return expect(problem.kind == "too-large", f"a long query ends in {problem}")
    raise Bug("a query of over 16 KiB was answered")


main(check)
