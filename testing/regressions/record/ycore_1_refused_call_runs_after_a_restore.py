# test: heavy::a_call_that_was_refused_as_expired_does_not_run_after_a_restore
#   bug: ycore-1
"""ycore-1: a refused call must stay refused after its destination's restore (P26, P37, P295).

london declares a debt to frankfurt's example contract. The call expires, london learns that, and
declares it again. Another user's 72,000 notices to nobody are refused. Then frankfurt is restored
from a backup, by the runbook. --control: only 8,000 notices are refused.
"""

import time

from lib import CONTROL, main, need, say, until
from runbooks import Runbooks

NETTING = "100"


def play(net):
    books = Runbooks(net, "rr")

    def call(data, **more):
        sent = net.send(0, 1, dict(kind="call", dst=1, to=NETTING, mark=data, **more))
        message = f"0/1/{sent['spans'][0]['start']}"
        need(until(lambda: net.get(f"/v1/messages/{message}")["source_outcome"], 90), message)
        return message

    def declared():
        """The contract's count of london's declarations, and their total."""
        receipt = net.get(f"/v1/messages/{call(chr(2))}/receipt")
        body = net.get(f"/v1/messages/{receipt['replies'][-1]['reply']}")["body"]
        return int(body["data"][4:20], 16), int(body["data"][20:], 16)

    books.deliver(0, 1)
    net.backup(1, "backup")
    declaration = "\1" + (100).to_bytes(8, "big").decode()
    expired = call(declaration, expires=int(time.time() * 1000) - 5000)
    need(books.stage(expired) == "refused", "the call did not expire")
    call(declaration)
    before = declared()
    for _ in range(1 if CONTROL else 9):
        net.send(0, 3, *[dict(kind="notice", dst=1, to="nobody", mark="")] * 8000)
    need(net.drained(120), "the lanes did not drain")
    net.show("status", expired)

    net.lose_and_restore(1, "backup")
    say(net.recover(1))
    need(net.drained(180), "the lanes did not drain after the restore")
    net.show("status", expired)
    if (after := declared()) != before:
        yield f"a call that was refused as expired has run: the contract had {before}, now {after}"


main(lambda net: list(play(net)))
