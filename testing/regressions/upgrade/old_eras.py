# test: the_ids_nonces_and_cursors_of_an_earlier_releases_restore_get_true_answers
#   bug: api-2, api-4, api-6, api-7, api-12, claims-era, lead-9, record-1, record-2, uops-4
"""Asks the upgraded network of `save_2fe935e7.py` about what its two restores lost and kept.

London's restore lost `london/frankfurt/2`, which account 2 had paid with its first nonce, and `/3`,
which a lost account had paid. Both were delivered. Its next era has used their numbers again.
"""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from fixture import Bug, Network, Server, expect, http, main, need, until
from saved_network import unpack
from tidewater import Account, Displaced, Key, Order, Problem, Transfer, encode, reported_genesis
from tidewater.transaction import Send

LANE = "london/frankfurt"
KEPT, LOST, LATER, REFUSED = (f"{LANE}/{it}" for it in ("0", "2", "9@1", "10@1"))
FIRST_NONCE = 2**52 + 2**40
CANNOT_TELL = "/problems/pruned", "/problems/number-reused"


def ask(net, path):
    """The gateway's first answer that is not "try later"."""
    return until(path, lambda: (it := net.get(path))[0] != 503 and it)


def post(url, transaction):
    return http(f"{url}/v1/transactions", {"transaction": encode(transaction).hex()})


def check_ids(net):
    for message, amount in (KEPT, "50.00"), (LATER, "2.00"):
        status = ask(net, f"/v1/messages/{message}")[1]
        is_own = status["stage"] == "applied" and status["body"]["amount"] == amount
        expect(is_own, f"{message} is {status}")
    # A lost id gets no other message's fate, and nor does a later number without its era.
    for message, route in itertools.product([LOST, f"{LANE}/10"], ["", "/receipt", "/proof"]):
        code, answer = ask(net, f"/v1/messages/{message}{route}")
        expect(answer.get("type") in CANNOT_TELL, f"{message}{route} gets {code}: {answer}")
        for words in ["status"], ["proof", "--out", "lost.proof"]:
            done = net.run(*words, message, check=False)
            is_true = done.code != 0 and "displaced" not in done.text
            expect(is_true, f"`{words[0]} {message}` says: {done.text}")


def check_nonces(net):
    code, answer = ask(net, "/v1/ledgers/0/accounts/2/transactions/0")
    expect(code == 410, f"a delivered payment's nonce gets {code}: {answer}")
    code, answer = ask(net, f"/v1/transactions/0/{'0' * 64}")
    expect(code == 410, f"an id that the restore may have lost gets {code}: {answer}")

    before = net.balance("london/2")
    with net.client() as client:
        send = Send((Order(1, b"2", None, Transfer(0, 3000)),))
        repeat = net.account(0, 2).sign(client.genesis.network, 0, send)
    code, answer = post(net.url, repeat)
    expect(code == 410, f"the repeat of a delivered payment gets {code}: {answer}")
    for sender in ["london/2"], ["london/41", "--key", "carol.key"]:
        words = "--to", "frankfurt/2", "--amount", 30, "--nonce", 0, "--timeout", 5
        done = net.run("send", "transfer", "--from", *sender, *words, check=False)
        expect(done.code == 3, f"the repeat of a delivered payment gives {done.code}: {done.text}")
    expect(net.balance("london/2") == before, "a lost payment was made again")


def check_readers(net):
    with net.client(patience_s=120) as client:
        outcomes = itertools.takewhile(lambda it: it.message.sequence <= 10, client.follow(0, 1))
        refused = [str(it.message) for it in outcomes if it.refused]
        expect([it.rpartition("/")[2] for it in refused] == ["10@1"], f"`follow` refuses {refused}")
        expect(client.wait(LATER).refused is None, "`wait` refuses a payment of the new era")
        expect(client.wait(KEPT).refused is None, "`wait` refuses a receipt that both backups had")
        with suppress(Problem):
            try:
                outcome = client.wait(LOST)
            except Displaced as error:
                outcome = error
            raise Bug(f"`wait` gives a lost payment {outcome!r}")
    code, page = ask(net, f"/v1/lanes/{LANE}/messages?after=0.3")
    expect(code == 410, f"a cursor of the lost history gets {code}: {page}")


def check_source_alone(net):
    """London proves an outcome while frankfurt is down, and names a claim with its era."""
    message = net.pay("london/11", "frankfurt/11", 5, "--wait")
    need(message.endswith("@1"), message)
    from_source = "proof", message, "--from-source", "--out", "source.proof"
    until("the outcome", lambda: net.run(*from_source, check=False).code == 0)
    net.stop("ledger/1/0")
    net.run("proof", message, "--out", "command.proof")
    served = ask(net, f"/v1/messages/{message}/proof")[1]["proof"]
    (net.root / "gateway.proof").write_bytes(bytes.fromhex(served))
    for file in "command.proof", "gateway.proof":
        said = net.run("verify", file, check=False).text
        expect("and delivered" in said, f"{file} shows no outcome: {said}")

    unsettled = net.pay("london/11", "frankfurt/11", 500)
    net.run("limits", "close", "frankfurt/london", "--key", net.key(0, 0), "--key", net.key(0, 1))

    def claims():
        listed = net.json("limits", "claims", "frankfurt/london")["claims"]
        return len(listed) > 1 and {it["amount"]: it["transfer"] for it in listed}

    named = until("the closed lane's claim", claims)
    expect(
        named["500.00"] == unsettled.replace(LANE, "0/1"), f"the claim of {unsettled} names {named}"
    )
    # Frankfurt has had a later era, which may have used the old claim's number.
    expect(named["40.00"] == "1/0/3@?", f"the restore's claim names {named}")


def check_stranger(net):
    """Once london is private, a stranger cannot tell which accounts have used their nonces."""
    net.stop("ledger/0/0..3")
    with open(net.host / "network.toml", "a") as file:
        file.write("\n[access.london]\nreaders = []\n")
    net.start("ledger/0/0..3")
    net.await_ready(*(f"ledger/0/{it}" for it in range(4)))
    (home := net.root / "stranger").mkdir()
    shutil.copy(net.host / "network.toml", home)
    gateway = "--http", "127.0.0.1:0", "--http-open"
    net.spawn("explorer", "--json", "--dir", home, *gateway, name="stranger")
    out = net.root / "stranger.out"
    url = json.loads(
        until("the gateway", lambda: out.read_text().endswith("\n") and out.read_text())
    )["http"]
    until("a refusal", lambda: http(f"{url}/v1/ledgers/0/accounts/1")[0] == 403)
    network, send = reported_genesis(url).network, Send((Order(1, b"1", None, Transfer(0, 1)),))

    def probe(number, nonce):
        signed = Account(0, number, Key.generate()).sign(network, nonce, send)
        return post(url, signed)[0]

    # Account 1 paid before the restore, 8 after it, and 30 never.
    probes = list(itertools.product([1, 8, 30], [0, 1, FIRST_NONCE, FIRST_NONCE + 1]))
    with ThreadPoolExecutor(len(probes)) as pool:
        codes = list(pool.map(lambda it: probe(*it), probes))
    expect(codes[:4] == codes[4:8] == codes[8:], f"the accounts can be told apart: {codes}")


def check():
    net, server = Network(), Server()
    unpack(net, server, "quiet")
    net.run("upgrade")
    net.run("postgres", "install", "--database", server.url(), "--checked")
    net.up()
    net.run("keys", "new", "carol.key")
    until(
        "the waiting refusal",
        lambda: net.get(f"/v1/messages/{LANE}/14@1")[1].get("stage") == "refunded",
    )
    check_ids(net)
    check_nonces(net)
    check_readers(net)
    check_source_alone(net)
    check_stranger(net)


main(check)
