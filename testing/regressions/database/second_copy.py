# test: an_agent_needs_a_second_copy_unless_its_owner_waives_it
"""Without `single_copy`, an agent refuses a lone server, and runs beside `pg_receivewal`."""

import subprocess

from bank import Bank, ended, need, pay, program, sql, verdict

with Bank("postgres,reference") as net:
    london, config = net.db[0], net.host / "ledger-0-0.toml"
    net.run("nodes", "stop", "ledger/0/0")
    config.write_text(config.read_text().replace("single_copy = true\n", ""))
    url_file = net.host / "keys/ledger-0-0.url"
    alone = net.run("postgres", "agent", "--config", config, "--url-file", url_file, check=False)
    is_refused = alone.returncode != 0 and "single_copy = true" in alone.stderr

    (net.root / "wal").mkdir()
    sql(london.root, "select pg_create_physical_replication_slot('tidewater', true)")
    flags = ["--synchronous", "--slot=tidewater", "-d", london.root, "-D", net.root / "wal"]
    receiver = subprocess.Popen([program("pg_receivewal"), *flags])
    try:
        sql(london.root, "alter system set synchronous_standby_names = 'pg_receivewal'")
        sql(london.root, "select pg_reload_conf()")
        net.run("nodes", "start", "ledger/0/0")
        pay(london, "rent", "frankfurt")
        need(ended(london, 120), "the agent does not run beside pg_receivewal")
    finally:
        receiver.kill()
    verdict(is_refused, "an agent ran on a server that has no second copy")
