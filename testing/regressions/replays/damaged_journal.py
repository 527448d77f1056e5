# test: a_damaged_bit_in_a_running_agents_journal_is_shown_and_costs_no_later_step
#   bug: damage-in-the-journal-went-unnoticed
"""One bit flips in the first step that names the journal's lanes, before a backup begins.

`health` must warn. The backup must be brought forward, and pruning up to it must end the warning.
"""

from fixture import Network, Server, expect, main, until, within

AGENT = "ledger/0/0"


def pay(server, key):
    send = f"select ledger.pay('{key}', '1', 'frankfurt', '2', 'EUR', 3)"
    until("the send", lambda: server.psql(send, "ledger_app").code == 0)
    status = f"select status from tidewater.sends where key = '{key}'"
    until("its delivery", lambda: server.sql(status) == "delivered")


def check():
    net = Network.local("postgres,reference", replicas=1)
    lost, config = net.database(0), ["--config", net.config(AGENT)]
    pay(lost, "early")
    (segment,) = net.host.glob("*.journal/*.steps")
    with open(segment, "r+b") as file:
        file.seek(file.read().index(b"frankfurt"))
        file.write(b"g")
    backup = Server(copy_of=lost)
    pay(lost, "in the damaged segment")

    def has_gap():
        return "tidewater_agent_journal_gaps 1" in (net.monitor(AGENT) or "")

    expect(within(120, has_gap), "the damage goes unnoticed")
    expect("journal" in net.run("health", check=False).text, "`health` does not warn")
    expect(net.json("postgres", "journal", *config)["gaps"], "`journal` shows no gap")
    pay(lost, "after it")
    balances = "select account, asset, balance from ledger.balances order by 1, 2"
    due = lost.sql(balances)

    net.stop(AGENT, "database/0")
    url_file = net.host / "keys/ledger-0-0.url"
    url_file.write_text(backup.url("ledger_agent"))
    flags = [*config, "--url-file", url_file, "--server", f"127.0.0.1:{backup.port}/ledger"]
    done = net.run("postgres", "replay", *flags, check=False)
    expect(done.code == 0, f"the backup cannot be brought forward: {done.text}")
    expect(backup.sql(balances) == due, "the replay gives other balances")
    net.start(AGENT)
    net.run("postgres", "open-gate", *flags)
    step = backup.sql("select step from tidewater_private.last_step")
    pay(backup, "after the replay")
    net.run("postgres", "journal", *config, "--prune-to-backup", step)
    expect(within(120, lambda: not has_gap()), "a new backup does not end the warning")


main(check)
