# test: a_dump_that_its_owner_restores_lets_nobody_pay_from_anothers_account
#   bug: sql-12
"""A ledger moves to a new server by pg_dump and pg_restore, and `install` then makes its roles.

An application must still be unable to pay from an account that is not its own.
--control makes the three roles before the restore.
"""

from common import CONTROL, Bug, Network, Server, main, within

FROM_BOB = "select tidewater.pay('not-mine', 'bob', 'frankfurt', '2', 'USD', 1000)"


def check(folder):
    old = Server(folder / "old")
    old.set_up_ledger()
    network = Network.with_database(folder / "net", old.url("relay"), single_copy=True)
    old.pay_and_wait("before")
    assert "permission denied" in old.try_sql(FROM_BOB, "shop").stderr

    network.cli("nodes", "stop", "ledger/0/0", "--host", "one")
    dump = old.folder / "bank.dump"
    old.tool("pg_dump", "--format=custom", "--file", dump, old.url("owner"))
    old.crash()

    new = Server(folder / "new", old.port)
    if CONTROL:
        new.sql(
            "create role tidewater_app; create role tidewater_sender; create role tidewater_agent"
        )
    restored = new.tool("pg_restore", "--dbname", new.url("owner"), dump, check=False)
    print("pg_restore:", restored.stderr.strip().rpartition("\n")[2] or "no complaint")
    for flags, login in (([], "owner"), (["--confine-apps"], "postgres")):
        installed = new.install(*flags, login=login, check=False)
        print("install:", (installed.stdout + installed.stderr).strip())
        if installed.returncode:
            assert not CONTROL and "public" in installed.stderr.lower()
            return  # A refusal that names the open privileges is right too.
    new.add_logins()
    network.cli("nodes", "start", "ledger/0/0", "--host", "one")
    new.pay_and_wait("after")

    if new.try_sql(FROM_BOB, "shop").returncode == 0:
        within(20, lambda: new.status("not-mine") == "delivered")
        raise Bug(
            f"shop, which has only alice's account, paid 1,000 USD from bob's: "
            f"{new.status('not-mine')}"
        )


main(check)
