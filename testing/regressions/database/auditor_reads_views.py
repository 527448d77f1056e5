# test: a_trusted_reader_can_read_the_views
#   bug: database-24
"""database-24: a role that was granted `select` on the views cannot read them, even as a trusted login.

--control also grants it `execute` on the private function that the views call.
"""

from bank import *

with Bank() as net:
    london, _ = net.db
    sql(london.root, "create role auditor login password 'a'; create role reports login password 'a' in role pg_read_all_data")
    sql(london.owner, """grant usage on schema tidewater to auditor; grant select on all tables in schema tidewater to auditor;
                         insert into tidewater_private.trusted_logins values ('auditor'), ('reports')""")
    if CONTROL:
        sql(london.owner, "grant execute on function tidewater_private.check_isolation to auditor, reports")
    pay(london, "rent", "frankfurt")
    counts = []
    for login in ("auditor", "reports"):
        london.passwords[login] = "a"
        try:
            counts.append(one(london.url(login), "select count(*) from tidewater.sends"))
        except psycopg.errors.InsufficientPrivilege as error:
            print(login, error)
    verdict(counts == [1, 1], "a role with select on the views could not read them")
