# test: statistics_are_dropped_from_partitions_too
#   bug: clients-54
"""clients-54: `drop_statistics` silently keeps the samples of a table whose name needs quotes, or that has partitions.

`--control` uses a plain table.
"""

from bank import *

SECRET = "DE89370400440532013000"
TABLES = {"plain": ""} if CONTROL else {'"Accounts"': "", "keyed": "partition by hash (iban)", "parted": "partition by hash (login)"}

with Bank("postgres,reference") as net:
    london, read = net.db[0], []
    for name, partitions in TABLES.items():
        table = leaf = f"ledger_private.{name}"
        sql(london.owner, f"create table {table} (iban text, login text) {partitions}")
        if partitions:
            leaf = f"{table}_leaf"
            sql(london.owner, f"create table {leaf} partition of {table} for values with (modulus 1, remainder 0)")
        sql(london.owner, f"""
            insert into {table} select case when n < 5000 then '{SECRET}' else n::text end, 'ledger_app' from generate_series(1, 10000) n;
            analyze {leaf}""")  # as autovacuum does
        try:
            sql(london.owner, f"select tidewater_private.drop_statistics('{table}', 'iban')")
        except psycopg.errors.InvalidTableDefinition as error:  # an owner cannot drop a partition key's, and must be told
            need(name == "keyed", error), sql(london.owner, f"drop table {table}")
        kept = sql(london.owner, "select tablename from pg_stats where attname = 'iban' and most_common_vals::text ~ %s", SECRET)
        read += [it for it, in kept if it not in read]
    print("still have samples:", read)
    verdict(not read, "drop_statistics succeeded, and the column's samples are still there")
