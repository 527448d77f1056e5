# test: a_batch_works_with_legacy_strings
#   bug: database-54
"""database-54: a batch fails with "invalid regular expression" in a session with `standard_conforming_strings = off`. `--control` leaves it on."""

from bank import *

with Bank() as net:
    with psycopg.connect(net.db[0].app, autocommit=True) as db:
        db.execute(f"set standard_conforming_strings = {'on' if CONTROL else 'off'}")
        try:
            ids = db.execute("select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', '7', 'EUR', 1) from generate_series(1, 3) n)) where id is not null").fetchall()
        except psycopg.errors.InvalidRegularExpression as error:
            ids = print(error) or []
    verdict(len(ids) == 3, "a correct set fails for a setting of its session")
