#!/usr/bin/env python3
# test: a_saved_proof_is_not_replaced_by_a_weaker_one
#   bug: clients-25
"""clients-25. `tidewater proof`, run again, silently replaces a saved proof with one that shows less.

With --control the destination stays up. It uses repro/plain/lib.py.
"""

from lib import *

with Net() as net:
    net.start(*SMALL)
    sent = net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/nobody", "--amount", "70", "--wait", check=False)
    message = sent.get("message") or failed(sent)
    until(lambda: net.json("proof", message, check=False).get("outcome") == "failed and refunded") or failed("no refund")
    (file,) = net.root.glob("*.proof")
    shows_refund = lambda: net.run("verify", file, "--accept", "refunded", check=False).returncode == 0
    shows_refund() or failed("the first proof does not verify")
    for replica in range(0 if CONTROL else 4):
        net.run("nodes", "stop", f"ledger/1/{replica}")
    again = net.run("proof", message, check=False)
    print(f"the second `proof` exits with {again.returncode}: {(again.stdout + again.stderr).splitlines()[0]}")
    verdict(shows_refund(), "the saved proof of a refund " + ("is kept" if shows_refund() else "was overwritten by one that does not show it"))
