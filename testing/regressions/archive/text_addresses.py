# test: a_databases_accounts_are_found_and_shown_by_their_names_though_one_looks_like_hex
"""Payments go to an IBAN with spaces, a name and a wallet's address, all as text."""

import csv
from urllib.parse import quote

from fixture import Network, expect, main, until
from statements import references, statement

ACCOUNTS = ["DE89 3704 0044 0532 0130 00", "Müller", "0x52908400098527886E0f7030069857d2E4169ee7"]


def check():
    net = Network.local("postgres,reference", "--archives=true", replicas=1)
    for number, account in enumerate(ACCOUNTS):
        to = f"london/0x{account.encode().hex()}"
        net.pay("frankfurt/1", to, 5, "--reference", f"row {number}")
    until("the rows", lambda: len(references(statement(net, "london"))) == len(ACCOUNTS))

    table = csv.DictReader(net.run("statement", "london", "--csv").stdout.splitlines())
    shown = [it["to"] for it in table if it["kind"] == "transfer"]
    expect(shown == [f"london/{it}" for it in ACCOUNTS], f"the CSV has {shown}")
    for number, account in enumerate(ACCOUNTS):
        over_http = net.get(f"/v1/ledgers/london/statement?account={quote(account)}")[1]
        for found in statement(net, f"london/{account}"), over_http:
            expect(references(found) == [f"row {number}"], f"{account} has {found}")


main(check)
