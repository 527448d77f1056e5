# test: heavy::a_payment_that_is_posted_again_across_a_restore_is_never_invalid
#   bug: record-1
"""A payment that was delivered and debited is answered with 422 `invalid`.

Senders repeat their POSTs, as those do that have missed the first answer. Just then london fails,
and is restored from an old backup, and later from its newest. They go on posting the same bytes.
--control: their first repeats come after the failure. --long: london is down for 70 s.
"""

import os
import signal
import sys
import threading
import time

from fixture import Disks
from lib import CONTROL, main, need, say, until


def play(net):
    net.start("rr")
    net.backup(0, "backup")
    posts = [
        {
            "transaction": net.sign(
                0, 10 + n, 0, [dict(dst=1, to="9", amount=50000, mark=f"invoice-{n}")]
            ).hex()
        }
        for n in range(20)
    ]
    [net.get("/v1/transactions", it) for it in posts]
    net.get("/v1/messages/0/1/19/receipt")
    pids, answers, stop = (
        [it["pid"] for name, it in net.nodes().items() if name.startswith("ledger/0/")],
        {},
        threading.Event(),
    )

    def repeat(n):
        """Keeps the first answer that is not 503, or else one asked for after the restore."""
        while n not in answers:
            is_last = stop.is_set()
            answer = net.ask("/v1/transactions", posts[n])
            if answer[0] != 503 or is_last:
                answers[n] = answer
            stop.wait(1)

    def repeats():
        for n in range(20):
            threading.Thread(target=repeat, args=(n,), daemon=True).start()
            time.sleep(0.04)

    def other_user():
        for n in range(8):
            threading.Thread(
                target=net.ask,
                args=(
                    "/v1/transactions",
                    {
                        "transaction": net.sign(
                            0, 8, n, [dict(dst=1, to="8", amount=1, mark="other")]
                        ).hex()
                    },
                ),
                daemon=True,
            ).start()
            if stop.wait(10):
                break

    CONTROL or repeats()
    [os.kill(it, signal.SIGSTOP) for it in pids]
    net.run("nodes", "stop", "ledger/0/0..3")
    CONTROL and repeats()
    "--long" in sys.argv and (
        threading.Thread(target=other_user, daemon=True).start(),
        time.sleep(70),
    )
    with Disks(net.root, 0).refusing("backup"):
        code, _ = net.ask("/v1/transactions", posts[0])
        need(code == 503, f"a ledger that refuses to sign answers {code}")
    stop.set()
    need(until(lambda: len(answers) == 20, 120), "some senders got no answer")
    say("The last answers:", [answers[n][0] for n in sorted(answers)])

    def balance(account):
        return net.json("balance", account)["balances"]["EUR"]

    need(
        balance("frankfurt/9") == "10000010000.00"
        and all(balance(f"london/{10 + n}") == "9999999500.00" for n in range(20)),
        "the payments were not made",
    )
    return [
        f"london/{10 + n} has paid 500.00 EUR, and is told {code} {a['type']}: {a['detail']}"
        for n, (code, a) in answers.items()
        if code in (409, 422)
    ]


main(play)
