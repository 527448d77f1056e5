# test: a_faucet_that_runs_out_of_time_says_what_it_signed
#   bug: clients-62
"""clients-62: a faucet call that reaches its deadline says what it has signed, so that every payment can be accounted for.

London answers reads and makes no block. The second call waits 30 s for the first, signs, and then runs out of time.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from common import SMALL, Cut, Net, http, time, until, verdict

with Net() as net:
    assert net.up(*SMALL)
    net.down()
    link = Cut(net, ledger=0, replica=0)
    assert net.up()
    pay = lambda _: http(f"{net.url}/v1/faucet/transfers", {"source": 0, "from": 1, "destination": 1, "to": 1, "amount": "1"})
    assert pay(0)[0] == 200
    assert until(lambda: net.json("health", check=False)["ledgers"][0]["not_ready"] == [])
    link.cut()
    net.run("nodes", "stop", "ledger/0/1")
    time.sleep(1)
    answers = list(ThreadPoolExecutor(2).map(pay, range(2)))
    assert [status for status, _ in answers] == [503, 503], answers
    details = [it["detail"] for _, it in answers]
    print(*(it[:200] for it in details), sep="\n")
    is_told = lambda it: re.search(r"/v1/transactions: [0-9a-f]+$", it) or "has signed nothing" in it
    verdict(all(map(is_told, details)), "a 503 of the faucet does not say what was signed")
