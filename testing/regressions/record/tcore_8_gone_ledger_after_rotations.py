"""tcore-8: a gone ledger that runs again, as leaving.md says, must deliver what a restore lost.

frankfurt pays london and leaves. Two of four validators are replaced, and london is restored
from before that payment. --control: no validator is replaced.
"""

import time

from lib import CONTROL, main, need, until
from runbooks import Runbooks


def play(net):
    books = Runbooks(net, "rrr")
    books.deliver(1, 0)
    net.backup(0, "monday")
    books.deliver(1, 0, 50000)
    had = books.balance(0, 2)
    books.leave(1)
    books.stop_for_good(1)
    for _ in range(0 if CONTROL else 2):
        books.replace_a_validator()
    books.deliver(0, 2)
    books.nodes("start", 1)
    time.sleep(12)

    def sign(ledger, step, *flags):
        for it in 0, 1:
            key = net.key(ledger, it)
            said = books.attempt("recovery", step, "plan.toml", *flags, "--key", key)
        return said if said and said.get("in_effect", True) else None

    net.lose_and_restore(0, "monday")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 70), "no report")
    books.do("recovery", "propose", "plan.toml")
    for it in 0, 1:
        books.do("recovery", "order", "plan.toml", "--key", net.key(0, it))
    if not until(lambda: sign(0, "reconcile", "--timeout", 15), 45, 1):
        print((net.host / "logs/ledger-1-0.log").read_text()[-600:])
        yield "`reconcile` does not end"
        return
    need(until(lambda: sign(2, "adopt", "--from", "london"), 45, 1), "no adoption")
    if not until(lambda: books.balance(0, 2) == had, 45):
        yield "a payment that was credited does not come again"


main(lambda net: list(play(net)))
