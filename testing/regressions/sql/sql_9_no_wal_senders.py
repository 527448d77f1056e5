# test: a_server_without_wal_senders_has_no_second_copy
#   bug: use-2
"""With `max_wal_senders = 0` no commit waits for the named standby, and the agent runs on one copy.

`single_copy` is removed from the agent's configuration, and no standby exists. The control leaves
`max_wal_senders` at its default, so that commits wait.
"""

from common import CONTROL, Bank, ended, is_up, need, one, pay, sql, status, until, verdict

with Bank() as net:
    london, frankfurt = net.db
    net.run("nodes", "stop", "ledger/0/0")
    config = net.host / "ledger-0-0.toml"
    need("single_copy = true" in config.read_text(), "the agent's configuration")
    config.write_text(config.read_text().replace("single_copy = true", ""))
    sql(london.root, "alter system set synchronous_standby_names = 'pg_receivewal'")
    CONTROL or sql(london.root, "alter system set max_wal_senders = 0")
    net.run("nodes", "stop", "database/0")
    net.run("nodes", "start", "database/0")
    need(until(lambda: is_up(london.port)), "the server did not return")
    net.run("nodes", "start", "ledger/0/0", check=False)
    pay(frankfurt, "one", "london")
    ended(frankfurt, 15)
    print(
        f"standbys: {one(london.root, 'select count(*) from pg_stat_replication')}; a payment to "
        f"london is {status(frankfurt, 'one')}"
    )
    verdict(status(frankfurt, "one") != "delivered", "the agent made steps with no second copy")
