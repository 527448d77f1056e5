#!/usr/bin/env python3
# test: a_skipped_finality_proof_hides_no_older_block
#   bug: safety-43
"""safety-43: a replica that falls behind for longer than the retention skips some finality proofs. That must not hide the older blocks that it has.

Frankfurt applies a payment, and then its replicas are paused in turn. It takes no snapshot, so it prunes nothing, and `recovery examine` must still
compare that payment with the source's.
"""

from lib import *

RETENTION_S = 2

with Net() as net:
    net.start_from(f"accounts = 80\nkeep_bytes = 0\nretention_s = {RETENTION_S}\n")
    pay = lambda source, destination: net.run("send", "transfer", "--from", f"{source}/5", "--to", f"{destination}/5", "--amount", "1", "--wait")
    not_ready = lambda: net.json("health", check=False).get("ledgers", [{}, {}])[1].get("not_ready")
    pay("london", "frankfurt")
    for replica in range(4):
        until(lambda: not_ready() == []) or failed("frankfurt's replicas are not ready")
        net.signal(signal.SIGSTOP, f"ledger/1/{replica}")
        pay("frankfurt", "london")
        time.sleep(RETENTION_S + 4)
        net.signal(signal.SIGCONT, f"ledger/1/{replica}")
    until(lambda: not_ready() == []) or failed("frankfurt's replicas are not ready")
    done = net.run("recovery", "examine", "frankfurt", check=False)
    verdict("1 applied, 1 compared" in done.stdout, f"after each replica was paused in turn, `examine` says: {(done.stdout + done.stderr).strip()}")
