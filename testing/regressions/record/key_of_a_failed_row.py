# test: a_failed_rows_key_is_free_for_a_later_row_of_its_set
#   bug: key-of-a-failed-row
"""A row of `pay_many` that fails must leave its key unused, also for a later row of its set.

--control: the later row has another key.
"""

from lib import CONTROL, main, need


def play(net):
    net.start("pr")
    rows = ", ".join(
        f"tidewater.request('{key}', '1', 'frankfurt', '2', 'EUR', {amount})"
        for key, amount in [("rent", 10**12), ("other" if CONTROL else "rent", 1)]
    )
    said = net.sql(0, f"select id, * from ledger.pay_many(array[{rows}])", "application")
    need(not said[0][0], "the first row was paid")
    return [] if said[1][0] else [f"a failed row's key is taken: {said[1]}"]


main(play)
