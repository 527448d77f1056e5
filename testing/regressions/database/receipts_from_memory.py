# test: a_recent_receipt_needs_no_read_of_the_database
#   bug: promises-29
"""promises-29: each receipt took several round trips to the database, which may be distant.

The owner makes the agent's reads of its blocks fail, and then each receipt is read.
"""

from bank import Bank, ended, http, need, one, pay, sql, verdict

PAYMENTS = 10

with Bank() as net:
    london, frankfurt = net.db
    for number in range(PAYMENTS):
        pay(london, str(number), "frankfurt")
        need(ended(london, 120), "the payment did not end")
    load = one(frankfurt.owner, "select pg_get_functiondef('tidewater_private.load'::regproc)")
    sql(frankfurt.owner, load.replace("begin", "begin assert wanted_log not in (2, 3);", 1))
    codes = [
        http(f"{net.url}/v1/messages/london/frankfurt/{it}/receipt")[0] for it in range(PAYMENTS)
    ]
    verdict(codes == [200] * PAYMENTS, f"a recent receipt was read from the database: {codes}")
