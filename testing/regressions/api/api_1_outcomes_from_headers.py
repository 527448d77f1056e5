"""Under rules 1, a stranger with no key reads each private payment's outcome from the public
headers, and, given only a transaction's id, its payer, its nonce and, if it overdrew, the payer's
exact balance.

The stranger has network.toml alone, and uses only the public route /v1/ledgers/N/header of a
keyless gateway. `--control` leaves out the trigger: the stranger does not get the headers'
`entries` root, and gets the same counts.
"""

import threading
from dataclasses import replace

from common import CONTROL, Net, http, os, shutil, time, verdict
from tidewater import (
    Client,
    Key,
    Order,
    SignedHeader,
    Transfer,
    decode,
    encode,
    reported_genesis,
)
from tidewater.receipt import (
    REASONS,
    Applied,
    Burned,
    Entry,
    Executed,
    Overdraft,
    Refused,
    Rejected,
)
from tidewater.transaction import Send
from tidewater.tree import Span, TreeHead, leaf

with Net() as net:
    net.private(2, top="rules = 1")
    client = Client(net.url, reported_genesis(net.url))
    key = Key.generate()
    net.run("keys", "open", key.public.hex(), "--from", "london/0")
    from tidewater import Account

    alice = Account(0, 21, key)
    net.pay("frankfurt/0", "london/21", "314.15")
    time.sleep(3)

    (home := net.root / "stranger").mkdir()
    shutil.copy(net.dir / "network.toml", home)
    url, seen, stopped = net.explorer("--dir", home), ({}, {}), threading.Event()

    def watch(ledger):
        for _ in range(20_000):
            if stopped.wait(0.003):
                return
            text = http(f"{url}/v1/ledgers/{ledger}/header")[1]["header"]
            header = decode(SignedHeader, bytes.fromhex(text)).header
            hidden = replace(header, entries=TreeHead(header.entries.size, os.urandom(32)))
            seen[ledger][header.height] = hidden if CONTROL else header

    watchers = [threading.Thread(target=watch, args=(it,), daemon=True) for it in (0, 1)]
    [it.start() for it in watchers]
    time.sleep(1)
    truth = []
    for args in (
        ["transfer", "--amount", "5", "--to", "frankfurt/1"],
        ["transfer", "--amount", "5", "--to", "frankfurt/999"],
        ["transfer", "--amount", "5", "--to", "frankfurt/20"],
        ["transfer", "--amount", "5", "--to", "frankfurt/1", "--expires-in", "0.001"],
        ["call", "--hex", "0100000000000000fa", "--to", "frankfurt/20"],
        ["call", "--hex", "0100000000000000fa", "--to", "frankfurt/20", "--fuel", "700"],
    ):
        got = net.json("send", *args, "--from", "london/1", "--wait", check=False)["receipt"]
        truth.append(got["refused"] or f"delivered, fuel {got['fuel_burned']}")
        time.sleep(2.7)
    overdraft = client.sign(alice, Send((Order(1, b"1", None, Transfer(0, 10**9)),)))
    print("london's own key is told:", client.submit(overdraft))
    time.sleep(1)
    stopped.set()
    [it.join() for it in watchers]
    refusals = [
        http(f"{url}/v1/{it}")[0]
        for it in (
            "messages/0/1/1/receipt",
            f"transactions/{overdraft.id()}",
            "ledgers/0/accounts/21",
        )
    ]
    assert refusals == [403] * 3, refusals

    # From here on, only the stranger's headers and the transaction's id are used.
    def is_in(header, event):
        return leaf(encode(event, Entry)) == header.entries.root

    learnt = []
    for height, header in sorted(seen[1].items()):
        head = header.applied[0]
        if (
            header.entries.size != 1
            or head.size == 0
            or seen[1].get(height - 1, header).applied[0] == head
        ):
            continue
        number, back = head.size - 1, header.outbound[0].size - 1
        guesses = [("delivered", (), ())]
        guesses += [
            (name, (Refused(number, tag, back, it),), ())
            for tag, name in enumerate(REASONS)
            for it in (True, False)
        ]
        guesses += [(f"delivered, fuel {it}", (), (Burned(number, it),)) for it in range(6000)]
        sent_at = min(it.height for it in seen[0].values() if it.outbound[1] == head)
        events = (
            (words, Applied(0, Span(number, head.size), certified, head, refused, (), burned))
            for words, refused, burned in guesses
            for certified in range(sent_at - 1, sent_at + 3)
        )
        if words := next((words for words, event in events if is_in(header, event)), None):
            learnt.append(words)
            print(
                f"london/frankfurt/{number}: the stranger reads {words!r}; its sender was told "
                f"{truth[number]!r}"
            )
    last = max((it for it in seen[0].values() if it.entries.size == 1), key=lambda it: it.height)
    for account in range(30):
        start = encode(Executed(account, 0, overdraft.hash(), Rejected(Overdraft(0, 0))), Entry)[
            :-16
        ]
        for cents in range(100_000):
            if leaf(start + cents.to_bytes(16, "big")) == last.entries.root:
                learnt.append("a balance")
                print(
                    f"from the transaction's id, the stranger reads that london/{account} holds "
                    f"{cents / 100:.2f} EUR"
                )
    verdict(
        not learnt, f"a caller without a key learns private outcomes from public headers: {learnt}"
    )
