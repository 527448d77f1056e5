# test: a_kept_receipt_of_a_database_is_never_too_old
#   bug: database-27
"""database-27: a database says "too old to know" of a payment that it applied seconds ago.

The agent keeps its last 2,048 headers in memory, and stores only those of blocks with an event. After 2,048
steps with none (34 idle minutes), the search for a receipt races with each new step. Here returned sends and
a short checkpoint interval make those steps in seconds. `--control` asks before there are 2,048.
"""

import threading
from collections import Counter

from bank import *

with Bank("postgres,reference") as net:
    london = net.db[0]
    net.configure("ledger-0-0.toml", checkpoint_ms=2)
    net.restart("ledger/0/0")
    sent = net.json("send", "transfer", "--from", "frankfurt/0", "--to", "london/7", "--amount", "5", "--wait")
    applied_at, began = sent["receipt"]["height"], time.time()
    receipt = f"{net.url}/v1/messages/frankfurt/london/0/receipt?any_bytes=true"
    need(http(receipt)[0] == 200, "the first receipt")

    # A send over the cap is returned, in steps that have no event and no message.
    sql(london.owner, "select ledger.deposit('{0}', 'EUR', 1e26)")
    is_done = threading.Event()

    def over_the_cap():
        with psycopg.connect(london.app, autocommit=True) as db:
            while not is_done.wait(0.002):
                db.execute("select ledger.pay(gen_random_uuid()::text, '0', 'frankfurt', '7', 'EUR', 1e22)")

    def steps():
        return one(london.owner, "select step from tidewater_private.last_step") - applied_at

    threading.Thread(target=over_the_cap, daemon=True).start()
    need(until(lambda: steps() > (100 if CONTROL else 2300), 480), "the agent made too few steps")
    need(one(london.app, "select count(*) = 0 from tidewater.sends where sequence is not null"), "a send has left")

    answers, detail, end = Counter(), "", time.time() + 20
    while time.time() < end and answers[410] < 5 and not (CONTROL and steps() > 1900):
        code, answer = http(receipt)
        answers[code] += 1
        detail = answer["detail"] if code == 410 else detail
    is_done.set()
    print(f"after {steps()} steps and {time.time() - began:.0f} s, with nothing pruned: {dict(answers)} {detail}")
    need(answers[200] + answers[410] >= 5, "too few answers")
    verdict(not answers[410], "a receipt that is kept, and seconds old, is called too old to know")
