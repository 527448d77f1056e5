# soak: upgrade::shows_no_application_the_statistics
"""clients-44: after an upgrade, an application reads others' references and recipients from a plain EXPLAIN.

$TIDEWATER_OLD_BIN is the release 3dea7f5b. With --control the new release makes the network.
"""

from bank import *

import common  # bank has put it on the path

SECRET = {"recipient": "DE89370400440532013000", "reference": "SEVERANCE FOR J. DOE"}
common.BIN = BIN if CONTROL else os.environ["TIDEWATER_OLD_BIN"]

with Net() as net:
    need(net.up("--kinds", "postgres,postgres", "--ledgers", 2, "--validators", 4, "--relayers", 1, "--accounts", 80), "up")
    london = Db(net, 0)
    need(until(lambda: one(london.root, "select count(*) from tidewater.ledgers"), 60), "the agent did not run")
    for n in range(40):
        sql(london.owner, f"select tidewater.{'pay' if CONTROL else 'send'}(%s, '0', 'frankfurt', %s, 'EUR', 1, %s)", f"k{n}", *SECRET.values())
    sql(london.root, "analyze")  # as autovacuum does
    if not CONTROL:
        time.sleep(5), net.run("nodes", "stop", "relayer/0"), time.sleep(600)  # The changelog's steps 1 and 2.
    net.down()
    common.BIN = BIN
    net.run("upgrade")
    need(net.up(), "the upgrade: " + net.errors())
    london = Db(net, 0)
    sql(london.root, "analyze"), sql(london.root, "create role mallory login password 'm' in role tidewater_app")
    london.passwords["mallory"] = "m"

    def scans(plan):
        own = [plan["Plan Rows"]] if plan.get("Relation Name") == "sends" else []
        return own + [rows for it in plan.get("Plans", []) for rows in scans(it)]

    with psycopg.connect(london.url("mallory"), autocommit=True, cursor_factory=psycopg.ClientCursor) as db:
        need(not db.execute("select from tidewater.sends").fetchall(), "mallory sees rows itself")

        def read(column):
            query = f'explain (format json) select from tidewater.sends where {column} >= %s collate "C"'
            estimate = lambda low: scans(db.execute(query, [low]).fetchone()[0][0]["Plan"])[0]
            nothing, text = estimate("\x7f"), ""
            while len(text) < 40:
                low, high = 31, 127
                while high - low > 1:
                    middle = (low + high) // 2
                    low, high = (middle, high) if estimate(text + chr(middle)) > nothing else (low, middle)
                if low == 31:
                    break
                text += chr(low)
            return text

        found = {column: read(column) for column in SECRET}
    print("mallory has read", found)
    verdict(not any(found.values()), "an application read another's payments from the statistics that an upgrade kept")
