# test: heavy::a_database_keeps_a_quiet_lanes_record_when_it_prunes_its_blocks
#   bug: agent-3
"""frankfurt is backed up under load, and pays on. new-york floods london, whose owner prunes.

frankfurt is then destroyed. Its books must end exact, with five commands and no statement.
"""

from concurrent.futures import ThreadPoolExecutor

from bank import Bank, Server, balance, ended, need, one, pay, sql, until, verdict

FLOOD = """select ledger.pay(
    gen_random_uuid()::text, '1', 'london', '1', 'EUR', 1, repeat('x', 1000000))"""
RELEASED = "select coalesce((released ->> '2')::bigint, 0) from tidewater_private.last_step"

with Bank("postgres,postgres,postgres", "--rules", 2) as net:
    london, frankfurt, new_york = net.db
    net.configure("ledger-0-0.toml", retention_s=1, keep_bytes=4_000_000)
    net.restart("ledger/0/0")

    def exchange(number):
        pay(frankfurt, f"out {number}", "london", amount=7, sender="7")
        pay(london, f"back {number}", "frankfurt", amount=1, sender="7")

    def balances():
        return [balance(it, "7") for it in (london, frankfurt)]

    def flood_releases(step):
        sql(new_york.app, FLOOD)
        need(ended(new_york, 120), "the flood")
        return one(london.owner, RELEASED) > step

    def govern(ledger, *words):
        keys = net.governors(ledger)[1::2]
        return [net.json("recovery", *words, "--key", key) for key in keys][-1]

    def is_exact():
        sql(frankfurt.owner, "select ledger.debit_lost_payments()")
        return balances() == expected

    backup = Server(net, "backup", frankfurt.port)
    with ThreadPoolExecutor(1) as pool:
        load = pool.map(exchange, range(50))
        backup.copy_of(frankfurt.root, standby=False)
        list(load)
    exchange("last")
    need(ended(frankfurt, 120) and ended(london, 120), "the load")
    expected = balances()
    paid = one(london.owner, "select step from tidewater_private.last_step")
    need(any(flood_releases(paid) for _ in range(300)), "london has released nothing")
    net.run("postgres", "prune", "--database", london.owner, "--keep-days", 0)
    oldest = "select min(position) from tidewater_private.records where log in (2, 3)"
    need(one(london.owner, oldest) > paid, "london has pruned nothing")
    net.restart("ledger/0/0")
    net.run("nodes", "stop", "database/1")

    backup.start()
    said = "its data ends at"
    need(until(lambda: said in net.run("health", check=False).stdout, 120), "the restore")
    net.run("recovery", "propose", "plan.toml")
    govern(1, "order", "plan.toml")
    lanes = govern(1, "reconcile", "plan.toml")["lanes"]
    is_complete = all(it["report"]["is_complete"] for it in lanes)
    verdict(is_complete and until(is_exact, 120), "a flood has pushed out a quiet lane's record")
