# test: a_database_gives_no_two_payments_one_id_after_their_sources_fork
#   bug: user-3
"""London's fork abandons ten payments that a database has credited, and uses their numbers again.
In `tidewater.received`, each payment's era tells it from the other with its number."""

from fixture import Disks, Network, expect, main, need, until

SHARED = "select count(*) from (select from tidewater.received group by {} having count(*) > 1) it"


def check():
    net = Network.local("reference,postgres", replicas=1, recovery_delay=0)
    london, database = Disks(net.root, 0), net.database(1)

    def pay(count, era, reference):
        """Returns the rows that these payments must have."""
        for number in range(count):
            net.pay("london/1", "frankfurt/1", 1 + number, "--reference", reference, "--wait")
        return [f"{it}|{era}|{1 + it}.00|{reference}" for it in range(count)]

    london.snapshot()
    paid = pay(10, 0, "before")
    london.fork()
    london.be_adopted(1)
    paid += pay(2, 1, "after")

    count = "select count(*) from tidewater.received where kind = 'transfer'"
    until("twelve rows", lambda: database.sql(count) == "12")
    need(database.sql(SHARED.format("source, sequence")) == "2", "no number was used again")
    query = "select sequence, era, amount, reference from tidewater.received order by step, index"
    rows = database.sql(query)
    expect(database.sql(SHARED.format("source, sequence, era")) == "0", f"ids are shared:\n{rows}")
    expect(rows.splitlines() == paid, f"the payments were {paid}, and the rows are:\n{rows}")


main(check)
