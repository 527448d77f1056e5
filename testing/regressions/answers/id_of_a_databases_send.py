# test: a_databases_send_has_an_id_of_its_own_after_a_recovery
"""A database recovers as from a fork, whose abandoned branch may have used its next number.

The id in `tidewater.sends` gets its outcome, the bare number is refused, and an older id holds.
"""

from definite import command
from fixture import Disks, Network, expect, main, until


def check():
    net = Network.local("postgres,reference", replicas=1, recovery_delay=0)
    london, database = Disks(net.root, 0), net.database(0)

    def pay(key):
        database.sql(f"select ledger.pay('{key}', '0', 'frankfurt', '1', 'EUR', 5)", "ledger_app")
        row = f"from tidewater.sends where key = '{key}' and status = 'delivered'"
        name = f"select 'london/frankfurt/' || sequence || '@' || era {row}"
        return until("the delivery", lambda: database.sql(name))

    before = pay("before")
    london.begin_era()
    london.be_adopted(1)
    after = pay("after")
    for message in before, after:
        status = command(net, "status", message)
        expect(status.get("stage") == "applied", f"{message} gets {status}")
    bare = str(command(net, "status", after.partition("@")[0]))
    expect("cannot tell which" in bare and after in bare, f"the bare number gets {bare}")


main(check)
