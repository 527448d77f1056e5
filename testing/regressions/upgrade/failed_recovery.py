# test: upgrade_starts_a_database_whose_crash_has_lost_the_rollback_of_a_trial
"""`upgrade` tries the migrations, which create an unlogged table, and rolls them back. If it is
killed then, PostgreSQL's next recovery fails once. This leaves a server of `up` in that state.
"""

from fixture import Network, expect, main, within


def check():
    net = Network.local("reference,postgres", replicas=1)
    net.stop("ledger/1/0")
    database = net.database(1)
    database.sql("alter system set wal_writer_delay = '10s'", "postgres")
    database.sql("select pg_reload_conf()", "postgres")
    trial = "begin; create unlogged table trial (id int); select pg_switch_wal(); rollback"
    database.sql(trial, "postgres")
    net.stop("database/1")
    net.down()
    upgrade = net.spawn("upgrade", name="upgrade")
    expect(within(60, lambda: upgrade.poll() is not None), "it waits for a server that has exited")
    expect(upgrade.returncode == 0, (net.root / "upgrade.err").read_text())


main(check)
