"""A destination whose quota has deleted refused messages must still adopt their source's restore.

`--control` leaves the default quota, and `--keep` leaves frankfurt room for all of it.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    net.configure("ledger-1-0.toml", keep_bytes=2**30 if "--keep" in sys.argv else 0, retention_s=0)
    net.restart("ledger/1/0")
    for lane, ledger in (("london/frankfurt", 1), ("london/london", 0)):
        net.run("limits", "budget", lane, "--bytes-per-s", 64_000_000, "--fuel-per-s", 1, *net.governors(ledger))
    CONTROL or sql(frankfurt.owner, "insert into tidewater_private.quotas values ('london', 1000000)")
    pay(london, "first", "frankfurt"), need(ended(london, 60), "the first payment")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root, standby=False)
    pay(london, "early", "frankfurt", amount=1), need(ended(london, 60), "a payment")
    sql(london.app, """select id from ledger.pay_many(array[tidewater.request('junk', '0', 'frankfurt', 'nobody', null, null, repeat('x', 20000)),
                                                            tidewater.request('rent', '0', 'frankfurt', '7', 'EUR', 500, 'rent')])""")
    need(ended(london, 60), "the rent")
    pay(london, "late", "frankfurt", amount=2), need(ended(london, 60), "a payment")
    sql(london.app, "select id from ledger.pay_many(array(select tidewater.request(n::text, '0', 'frankfurt', 'nobody', null, null, repeat('x', 500000)) from generate_series(1, 220) n))")
    need(ended(london, 200), "the notices did not end")
    gone = "select from tidewater_private.received r where reference = 'rent' and not exists (select from tidewater_private.records where log = 3 and position = r.step)"
    print("the rent's step is deleted:", bool(sql(frankfurt.owner, gone)))

    net.run("nodes", "stop", "ledger/0/0"), net.run("nodes", "stop", "database/0"), time.sleep(1)
    backup.start(), net.run("nodes", "start", "ledger/0/0")
    need(until(lambda: "its data ends at" in net.run("health", check=False).stdout, 60), "the restore was not noticed")
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(0)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    net.reconcile(0)

    def adopt():
        for key in net.governors(1)[1::2]:
            done = net.run("recovery", "adopt", "plan.toml", "--from", "london", "--key", key, check=False)
        print(f"adopt: exit {done.returncode}, {(done.stdout + done.stderr).strip()[:400]}")
        return done.returncode == 0

    is_adopted = adopt() or time.sleep(10) or adopt()
    pay(london, "after", "frankfurt", sender="9")
    arrived = lambda: sql(frankfurt.owner, "select from tidewater.received where reference = 'after'")
    is_open = until(arrived, 15)
    print("lost payments:", sql(london.owner, "select amount::text from tidewater_private.lost_payments"), "a new payment arrived:", bool(is_open))
    if not is_open:
        while one(frankfurt.owner, "select tidewater_private.prune(now())"):
            pass
        print("after frankfurt has pruned everything:", adopt() and bool(until(arrived, 15)))
    verdict(is_adopted and is_open, "the lane of a restored source cannot be reopened, since a quota has deleted a step of its destination")
