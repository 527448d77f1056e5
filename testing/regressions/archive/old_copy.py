# test: a_cursor_goes_on_exactly_or_is_refused_after_its_archive_is_put_back_from_a_copy
"""The copy lacks a credit. It is put back once before the ledger prunes that, and once after."""

import shutil

from fixture import expect, folder, free_port, main, until
from pruning import network, pay, prune
from statements import await_outcome, statement


def messages(net, *flags):
    found = until("a statement", lambda: (it := statement(net, "london", *flags))["items"] and it)
    return [it["message"] for it in found["items"]]


def refusal(net, cursor):
    """What the command says of the cursor, once the archive is up and has caught up."""
    until("a statement", lambda: statement(net, "london")["gaps"])

    def said():
        text = net.run("statement", "london", "--after", cursor, check=False).text
        return "the archive of ledger" not in text and text

    return until("an answer", said)


def check():
    net, copy = network(), folder() / "copy"
    data = net.data("archive/0")
    until("a cursor", lambda: statement(net, "london").get("next"))
    net.stop("archive/0")
    shutil.copytree(data, copy)
    net.start("archive/0")

    def put_back():
        net.stop("archive/0")
        shutil.rmtree(data)
        shutil.copytree(copy, data)

    net.pay("frankfurt/1", "london/2", 3, "--reference", "credit", "--wait")
    await_outcome(net, "london", "credit", "delivered")
    cursor = until("a cursor", lambda: statement(net, "london").get("next"))
    pay(net, "debit")
    await_outcome(net, "london", "debit", "delivered")
    last = until("a cursor", lambda: statement(net, "london").get("next"))
    wanted = messages(net, "--after", cursor)
    expect(len(wanted) == 1, f"after the credit there is {wanted}")

    put_back()
    net.start("archive/0")
    expect(messages(net, "--after", cursor) == wanted, "the copy does not go on exactly")

    put_back()
    # The other end's archive would supply the credit.
    net.stop("archive/1")
    prune(net)
    net.start("archive/0")
    expect(messages(net) == wanted, "the credit was not pruned, or the debit was")
    # The debit now has the credit's position, and the last cursor is beyond every row.
    for it in (cursor, last):
        said = refusal(net, it)
        expect("put back from a copy" in said, f"the cursor {it} is told: {said}")
    status = net.get(f"/v1/ledgers/london/statement?after={cursor}")[0]
    expect(status == 410, f"HTTP answers {status}")

    net.stop("archive/0")
    secret, config = net.host / "keys/hook.secret", net.config("archive/0")
    secret.write_text(f"whsec_{'A' * 44}\n")
    secret.chmod(0o600)
    table = f"name = 'new'\nsecret = '{secret}'\nurl = 'http://127.0.0.1:{free_port()}'"
    config.write_text(f"{config.read_text()}[[webhook]]\n{table}\nafter = '{cursor}'\n")
    said = net.run("archive", "--config", config, check=False).text
    expect("put back from a copy" in said, f"a webhook that begins there is told: {said}")


main(check)
