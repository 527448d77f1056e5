# test: a_database_with_another_encoding_blocks_no_lane
#   bug: database-12
"""database-12. After a dump is restored into a LATIN1 database, one payment with a euro sign stops all its lanes for good.

frankfurt is moved as docs/building/postgres.md allows: its agent is stopped, and a pg_dump is restored into a new database.
With --control that database's encoding is UTF8. It passes if the agent refuses such a database when it connects,
and names the encoding.
"""

from bank import *

with Bank("postgres,postgres") as net:
    london, frankfurt = net.db
    moved = lambda url: url.replace("/ledger?", "/moved?")
    net.run("nodes", "stop", "ledger/1/0")
    dump = subprocess.run([program("pg_dump"), frankfurt.root], capture_output=True, check=True).stdout
    sql(frankfurt.root, f"create database moved owner ledger_owner template template0 locale 'C' encoding '{'UTF8' if CONTROL else 'LATIN1'}'")
    subprocess.run([program("psql"), "-qv", "ON_ERROR_STOP=1", moved(frankfurt.root)], input=dump, capture_output=True, check=True)
    url_file = net.host / "keys/ledger-1-0.url"
    url_file.write_text(need(moved(frankfurt.agent) != frankfurt.agent and moved(frankfurt.agent), "no database in the URL"))
    seen = len(net.log("ledger-1-0"))
    net.run("nodes", "start", "ledger/1/0", check=False)
    log = lambda: net.log("ledger-1-0")[seen:]

    pay(london, "first", "frankfurt")
    need(until(lambda: status(london, "first") == "delivered" or "UTF8" in log()), "the moved ledger does not work")
    if status(london, "first") != "delivered":
        verdict(True, "the agent takes a database whose encoding is not UTF8")
    pay(london, "Rent: 10 €", "frankfurt"), pay(london, "later", "frankfurt")
    has_ended = ended(london, 20)
    print(f"the later payment is {status(london, 'later')}. The agent's log ends: {log().splitlines()[-1][-250:]}")
    verdict(has_ended, "the agent works on a LATIN1 database, until a payment with a euro sign blocks its lane")
