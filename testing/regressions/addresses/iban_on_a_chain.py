# test: heavy::a_payment_to_an_iban_on_a_chain_is_refunded_before_and_after_an_upgrade
#   bug: iban-on-a-chain
"""SQL, Python and the faucet pay an IBAN of 20 characters on an EVM chain, and must get refunds.

The gateway's code is then replaced, one voter at a time. With TIDEWATER_OLD_BIN, that program
deploys the contracts, and only the payments after the upgrade must be refunded.
"""

import os

from fixture import BIN, Network, expect, http, main, need, until

IBAN = "AT611904300234573201"
OLD = os.environ.get("TIDEWATER_OLD_BIN")


def pay_from_every_client(net, key):
    held, client = net.balance(f"london/0x{IBAN.encode().hex()}"), net.client()
    before = [net.balance("new-york/1"), net.balance("new-york/2")]
    sql = net.database(1).sql
    sql(f"select ledger.pay('{key}', '0', 'london', '{IBAN}', 'EUR', 5)", "ledger_app")
    sent = client.pay(net.account(2, 1), f"london/{IBAN}", "5", "EUR")
    order = {"source": "new-york", "from": "2", "destination": "london", "to": IBAN, "amount": "5"}
    status, receipt = http(net.url + "/v1/faucet/transfers", order)
    need(status == 200, f"the faucet did not send: {receipt}")

    for message in sent, f"new-york/london/{receipt['spans'][0]['start']}":
        refused = client.wait(message).refused
        expect(refused == "UnknownRecipient", f"a payment to an IBAN ended in {refused}")
    ended = f"select status from tidewater.sends where key = '{key}' and ended_at is not null"
    status = until("the database's outcome", lambda: sql(ended, "ledger_app"))
    expect("delivered" not in str(status), "SQL's payment to an IBAN was delivered")
    until("the refunds", lambda: [net.balance("new-york/1"), net.balance("new-york/2")] == before)
    expect(net.balance(f"london/0x{IBAN.encode().hex()}") == held, "the IBAN's bytes were paid")


def upgrade(net):
    owner, sealer = (net.host / f"keys/{it}.account.key" for it in ("chain-0", "ledger-0-0"))
    marked = net.root / "owner.key"
    marked.write_text(owner.read_text(), "utf-8-sig")
    first = net.json("evm", "upgrade", "london", "--key", marked)
    expect(first["approved"] and not first["executed"], f"the owner alone gave {first}")
    other = net.run("evm", "upgrade", "london", "--code", first["hash"], check=False)
    expect("has not deployed" in other.text, f"any hash passed for the code: {other.text}")
    for _ in range(2):
        last = net.json("evm", "upgrade", "london", "--code", first["code"], "--key", sealer)
        expect(last["executed"], f"the sealer's vote gave {last}")


def check():
    net = Network(OLD or BIN)
    shape = ["--ledgers=3", "--replicas=1", "--validators=4", "--relayers=1", "--accounts=30"]
    net.up("--kinds=evm,postgres,reference", *shape)
    net.await_ready()
    if not OLD:
        pay_from_every_client(net, "before")
    net.program = BIN
    upgrade(net)
    pay_from_every_client(net, "after")

    # A bank's own number is not that of a genesis account.
    words = ["--from", "new-york/1", "--to", "london/0000000007", "--amount", 1]
    refused = net.run("send", "transfer", *words, check=False)
    expect("hexadecimal digits" in refused.text, f"a padded number gave {refused.text}")
    net.pay("london/1", "new-york/3", 1, "--wait")
    net.pay("new-york/3", f"london/0x{'a7' * 20}", 1, "--wait")
    expect(net.balance(f"london/0x{'a7' * 20}") == 1, "a real address was not paid")


main(check)
