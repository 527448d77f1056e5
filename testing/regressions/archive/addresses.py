# test: a_successors_statement_and_webhook_have_an_accounts_payments_under_both_its_addresses
#   arguments: successor
# test: an_accounts_statement_is_complete_only_while_its_database_vouches_for_exact_addresses
#   arguments: database
"""An account is paid by its name and its number, or by two cases of its IBAN."""

import base64
import json
import os
import re
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from fixture import Network, expect, free_port, main, until, within
from statements import statement

sys.path.append(str(Path(__file__).parents[1] / "succession"))
from steps import change_committee, governors, insist

IBAN = "DE89370400440532013000"
UPPER_CASE = """
alter function tidewater_private.apply rename to exact_apply;
create function tidewater_private.apply(effects tidewater_private.effect[])
returns table (index integer, reason text) language plpgsql as $$
declare
    effect tidewater_private.effect;
    changed tidewater_private.effect[];
begin
    foreach effect in array effects loop
        effect.recipient := upper(effect.recipient);
        changed := changed || effect;
    end loop;
    return query select * from tidewater_private.exact_apply(changed);
end $$"""
taken: dict[str, dict[str, str]] = {}


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if event["type"] == "credit":
            body = event["data"]["body"]
            taken.setdefault(self.path, {})[self.headers["webhook-id"]] = body["amount"]
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def webhooks(net: Network, **settings: str) -> str:
    """The tables of webhooks with these names and settings."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    secret = net.host / "keys/hook.secret"
    secret.touch(0o600)
    secret.write_text(f"whsec_{base64.b64encode(os.urandom(32)).decode()}\n")
    url = f"http://127.0.0.1:{server.server_port}"
    return "".join(
        f"\n[[webhook]]\nname = '{name}'\nurl = '{url}/{name}'\nsecret = '{secret}'\n{rest}\n"
        for name, rest in settings.items()
    )


def posted(name: str) -> list[str]:
    return list(taken.get(f"/{name}", {}).values())


def current(net: Network, of: str) -> tuple[list[str], bool]:
    """The amounts in a statement that reaches up to now, and whether it is complete."""

    def read() -> dict[str, list[dict[str, dict[str, str]]]] | None:
        found = statement(net, of)
        return found if found.get("complete") or found.get("current") else None

    found = until(f"a statement of {of}", read)
    return [it["body"]["amount"] for it in found["items"]], bool(found["complete"])


def successor() -> None:
    old = Network.init((1, 1), tables=f"[ledger.0]\naddresses = {{ {IBAN} = 3 }}")
    old.up()
    old.await_ready()
    for ledger in "london", "frankfurt":
        old.run("backup", ledger, "--ledger", ledger)
    old.down()
    copies = "--copy", "london", "--peer-copy", "frankfurt=frankfurt"
    old.run("ledger", "succeed", "london", "--as", "leeds", *copies)

    net = Network.local("reference,reference", "--archives=true", replicas=1)
    net.run("ledger", "candidate", "leeds", "--succeeds", old.root / "leeds.succession")
    change_committee(net, "next.toml", "--add-ledger", "leeds.ledger")
    for number, ledger, peer in (2, "leeds", "london"), (0, "london", "leeds"):
        keys = governors(net, number)
        insist(net, "limits", "open", ledger, "--from", peer, "--cap", "EUR=500", *keys)

    # The new archive shares the key of london's.
    address, file = f"127.0.0.1:{free_port()}", net.dir / "network.toml"
    identity = re.findall(r"\[\[archives]]\nledger = 0\n(identity.*)", file.read_text())[0]
    file.write_text(
        f"{file.read_text()}\n[[archives]]\nledger = 2\n{identity}\naddress = '{address}'\n"
    )
    (config := net.host / "leeds.archive").write_text(
        f"version = 1\nnetwork = '{file}'\nledger = 2\ndata = 'data/leeds-archive'\n"
        f"key = 'keys/archive-0.identity.key'\nlisten = '{address}'\n"
        + webhooks(net, number="account = '3'", name=f"account = '{IBAN}'")
    )
    net.spawn("archive", "--config", config, name="archive")
    insist(net, "send", "transfer", "--from", "london/1", "--to", "leeds/4", "--amount", 9)
    for amount, to in enumerate([3, IBAN], 1):
        net.pay("london/1", f"leeds/{to}", amount, "--wait", "--timeout", 180)
    both = ["1.00", "2.00"]
    for to in 3, IBAN:
        found = current(net, f"leeds/{to}")
        expect(found == (both, True), f"the statement of {to} is {found}")
    has_all = within(120, lambda: posted("number") == posted("name") == both)
    expect(has_all, f"the webhooks have {taken}")


def database() -> None:
    net = Network.local("reference,postgres", "--archives=true", replicas=1)
    sql, config = net.database(1).sql, net.config("archive/1")
    account, of = f"account = '{IBAN}'", f"frankfurt/{IBAN}"
    net.stop("archive/1")
    config.write_text(config.read_text() + webhooks(net, account=account, ledger=""))
    net.start("archive/1")
    sql(f"select ledger.deposit(array['{IBAN}'], 'EUR', 1)")
    net.pay("london/1", of, 1, "--wait")
    expect(current(net, of) == (["1.00"], True), "the example ledger's statement is not complete")
    until("the first credit", lambda: posted("account"))

    sql(UPPER_CASE)
    net.pay("london/1", of.lower(), 2, "--wait")
    net.pay("london/1", of, 3, "--wait")
    found = current(net, of)
    expect(found == (["1.00", "3.00"], False), f"with two spellings the statement is {found}")
    expect(current(net, "frankfurt") == (["1.00", "2.00", "3.00"], True), "the ledger's is not")
    said = net.run("statement", of, "--limit", 1, check=False)
    expect(said.code == 3 and "other spellings" in said.text, f"the command says: {said.text}")
    file = f"/v1/ledgers/frankfurt/statement.csv?account={IBAN}"
    expect(within(120, lambda: "other spellings" in str(net.get(file))), "no CSV file is refused")
    with net.client() as client:
        found = client.reported_statement("frankfurt", IBAN)
    expect(found.one_spelling and not found.complete, f"Python has {found}")
    until("every credit", lambda: len(posted("ledger")) == 3)
    expect(within(120, lambda: "a webhook waits" in net.log("archive/1")), "no webhook waits")
    expect(posted("account") == ["1.00"], f"a webhook has passed over a credit: {taken}")

    net.stop("archive/1")
    spelling = webhooks(net, spelling=f"{account}\none_spelling = true")
    config.write_text(config.read_text() + spelling)
    net.start("archive/1")
    expect(within(120, lambda: posted("spelling") == ["1.00", "3.00"]), f"they have {taken}")

    sql("call tidewater_private.declare_exact_addresses()")
    expect(within(120, lambda: len(posted("account")) == 2), "the owner's word starts no webhook")
    expect(current(net, of)[1], "the owner's word makes no statement complete")
    sql(
        "create or replace function tidewater_private.account(address text) returns text "
        "language sql stable return upper(address)"
    )
    expect(not current(net, of.lower())[1], "the owner's `account` leaves a statement complete")


main({"successor": successor, "database": database}[sys.argv[1]])
