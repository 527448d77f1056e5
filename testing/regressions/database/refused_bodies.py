# test: open::refused_notices_fill_no_database
#   fails with: refused notices are kept without a bound
#   bug: known-18
"""known-18: another ledger's user fills a database's disk with notices that it refuses.

London sends 150 MB of notices to an account that does not exist, and nobody prunes. Frankfurt keeps each twice. Its quota
deletes the rows, but not the records. `--control` leaves the default quota, which is 1 GiB.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    net.configure("ledger-1-0.toml", keep_bytes=0, retention_s=0)
    net.restart("ledger/1/0")
    for lane, ledger in (("london/frankfurt", 1), ("london/london", 0)):
        net.run("limits", "budget", lane, "--bytes-per-s", 64_000_000, "--fuel-per-s", 1, *net.governors(ledger))
    CONTROL or sql(frankfurt.owner, "insert into tidewater_private.quotas values ('london', 10000000)")
    pay(london, "honest", "frankfurt")
    need(ended(london, 60), "the first payment")
    sql(london.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', 'nobody', null, null, repeat('x', 500000)) from generate_series(1, 300) n))")
    need(ended(london, 240), "the notices did not end")
    need(one(london.app, "select count(*) from tidewater.sends where status = 'refused'") == 300, "the notices were not refused")
    kept = one(frankfurt.owner, """select (select sum(octet_length(reference)) from tidewater_private.received)
                                        + (select sum(length(data)) from tidewater_private.records)""") // 1_000_000
    print(f"frankfurt keeps {kept} MB for 150 MB of refused notices")
    need(sql(frankfurt.app, "select from tidewater.received where reference = 'honest'"), "the payment's row is gone")
    # The last two snapshots' steps are not released yet. They have under 70 MB, which is stored twice.
    verdict(kept < 150, "refused notices are kept without a bound")
