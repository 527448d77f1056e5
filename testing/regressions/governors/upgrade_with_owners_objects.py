# soak: upgrade::names_an_owners_object_in_its_way
"""`upgrade --check` must fail if the database's schema cannot be upgraded, since step 5 leaves no way back.

London's owner has a function with an SQL body that calls `tidewater.send`. An argument picks another of OBJECTS, and `--control` has none.
"""
from ops import CONTROL, main, need, say, sys, until
from upgrade import NEW, OLD, use
import psycopg

OBJECTS = {
    "function": """create function bank.greet(key text) returns bigint language sql
                   begin atomic select id from tidewater.send(key, '0', 'frankfurt', '1', null, null, 'hello'); end""",
    "totals": "create materialized view bank.greet as select credit, asset, sum(amount) from ledger_private.entries group by 1, 2",
    "trigger": """create function bank.greet() returns trigger language plpgsql as $$ begin return null; end $$;
                  create trigger greet after insert on ledger_private.entries for each row when (new.amount > 10000) execute function bank.greet()""",
    "report": "create materialized view bank.greet as select s.key, r.amount from tidewater.sends s, tidewater.received r",
}


def play(net):
    def sql(query):
        with psycopg.connect(owner, autocommit=True, connect_timeout=10) as db:
            db.execute(query)

    use(OLD)
    need(net.up("--kinds", "postgres,postgres", "--ledgers", 2, "--validators", 4, "--relayers", 1, "--accounts", 100), "up")
    owner = net.info["ledgers"]["databases"]["london"]["owner"]
    sql("create schema bank; create view bank.report as select * from ledger.balances; create view bank.book as select * from ledger.entries")
    if not CONTROL:
        sql(OBJECTS[next((it for it in sys.argv[1:] if it in OBJECTS), "function")])
    net.down(), use(NEW)
    if (checked := net.show("upgrade", "--check")).returncode != 0:
        need("database/0" in checked.stderr, "the check failed for another reason")
        return []
    if net.show("upgrade").returncode == 0 and net.up(wait_s=60):
        return []
    for name, program in (("new", NEW), ("old", OLD)):
        use(program)
        say(f"the {name} release is up: {net.up(wait_s=20)}", net.errors()[-500:], (net.root / "up.out").read_text()[-500:])
        net.show("nodes", "start", "database/0"), net.down()
    return ["the check passed, and the upgrade failed after it had converted other nodes"]


main(play)
