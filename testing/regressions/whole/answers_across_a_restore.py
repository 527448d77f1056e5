# test: a_ledger_that_refuses_an_old_backup_denies_no_payment_and_then_answers_as_before
#   bug: api-7, api-12, record-2, ufix-6
"""London's backup lacks an account, its delivered payment, and another payment that still waits.

While london refuses that backup, none of them is called displaced, "not yet" or failed. Once it has
its newest data, each has its receipt again, and no reader's cursor skips anything.
"""

from contextlib import suppress

from fixture import Bug, Disks, Network, expect, main, until
from tidewater import Displaced, Key, Undecided

MESSAGES, NOTICES = "/v1/lanes/0/1/messages", "/v1/ledgers/0/accounts/1/notices"


def notify(net, text):
    net.run("send", "notice", "--from", "frankfurt/1", "--to", "london/1", "--text", text, "--wait")


def check():
    net = Network.local("reference,reference", replicas=1)
    opening = net.balance("frankfurt/7")
    net.run("backup", "monday", "--ledger", "london")
    (key := Key.generate()).save(net.root / "my.key")
    account = net.json("keys", "open", key.public.hex(), "--from", "london/0")["account"]
    number = str(account).rpartition("/")[2]
    net.pay("frankfurt/0", f"london/{number}", 500, "--wait")
    send = "send", "transfer", "--from", f"london/{number}", "--key", "my.key", "--nonce", 0
    send += "--to", "frankfurt/7", "--amount", 100, "--wait"
    paid = net.json(*send)
    notify(net, "old")
    net.stop("relayer/0")
    with net.client() as client:
        waiting = client.pay(net.account(0, 2), "frankfurt/7", "20", "EUR")
    cursors = {it: net.get(it)[1]["next"] for it in (MESSAGES, NOTICES)}
    paths = [
        f"/v1/transactions/{paid['transaction']}",
        f"/v1/ledgers/0/accounts/{number}/transactions/0",
        "/v1/ledgers/0/accounts/2/transactions/0",
    ]
    for message in paid["message"], waiting.id:
        routes = "", "/receipt", "/receipt?confirmed=true"
        paths += [f"/v1/messages/{message}{it}" for it in routes]

    with Disks(net.root, 0).refusing("monday"):
        for path in paths:
            code, answer = net.get(path)
            is_true = code in (200, 503) and answer.get("stage") in (None, "applied", "unknown")
            expect(is_true, f"{path} gets {code}: {answer}")
        repeat = net.run(*send, "--timeout", 2, check=False)
        expect(repeat.code != 1, f"the repeat of a delivered payment fails: {repeat.text}")
        with suppress(TimeoutError, Undecided), net.client(patience_s=2) as client:
            try:
                outcome = client.wait(waiting)
            except Displaced as error:
                outcome = error
            raise Bug(f"`wait` gives {outcome!r} for a payment that has not arrived")

    net.start("relayer/0")
    with net.client() as client:
        expect(client.wait(waiting).refused is None, "the waiting payment was refused")
    expect(net.json(*send)["message"] == paid["message"], "a repeat is another payment")
    for path in paths:
        code, answer = until(path, lambda path=path: (it := net.get(path))[0] != 503 and it)
        expect(code == 200 and answer.get("stage") in (None, "applied"), f"{path}: {answer}")
    net.pay("london/3", "frankfurt/7", 3, "--wait")
    notify(net, "new")
    pages = {it: net.get(f"{it}?after={cursor}")[1] for it, cursor in cursors.items()}
    expect(
        [it["body"]["amount"] for it in pages[MESSAGES]["items"]] == ["3.00"], f"{pages[MESSAGES]}"
    )
    expect([it["data"] for it in pages[NOTICES]["items"]] == [b"new".hex()], f"{pages[NOTICES]}")
    gain = net.balance("frankfurt/7") - opening
    expect(gain == 123 and net.balance(f"london/{number}") == 400, f"the payee got {gain}")


main(check)
