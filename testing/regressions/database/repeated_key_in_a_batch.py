# test: a_repeated_key_in_a_batch_returns_the_first_id
#   bug: clients-45
"""clients-45: a statement that sends a batch fails if two neighbouring rows have one key.

--control puts another row between the two.
"""

from bank import *

with Bank() as net:
    keys = "('a'), ('b'), ('a')" if CONTROL else "('a'), ('a'), ('b')"
    try:
        rows = sql(net.db[0].owner, f"select id from tidewater.pay_many(array(select tidewater.request(k, '0', 'frankfurt', '7', 'EUR', 1) from (values {keys}) v(k)))")
    except psycopg.errors.CardinalityViolation as error:
        rows = None
        print(error)
    print(rows)
    verdict(rows is not None and len(set(rows)) == 2 and (None,) not in rows, "a repeated key in one statement failed, instead of returning the first id")
