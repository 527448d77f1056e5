# test: a_step_that_an_emptied_list_of_standbys_releases_is_not_signed
#   bug: use-2
"""A step that waits for a dead standby is signed when `synchronous_standby_names` is emptied.

The standby dies while a confirmed send waits, and the step that takes that send waits for it. The
administrator unblocks the server in the usual way. The agent should wait with nothing more signed.

The control cancels the step's wait first, which the agent does notice.
"""

import re
import signal
import time

from common import CONTROL, Bank, Server, ended, need, one, pay, sql, until, verdict

STEP = "select step from tidewater_private.last_step"
WAITING = (
    "select pid from pg_stat_activity where usename = 'ledger_agent' and wait_event = 'SyncRep'"
)

with Bank(checkpoint_ms=1000) as net:
    london, frankfurt = net.db
    standby = Server(net, "standby")
    standby.copy_of(london.root, standby=True)
    standby.start()

    def name_standbys(names):
        return (
            sql(london.root, f"alter system set synchronous_standby_names = '{names}'"),
            sql(london.root, "select pg_reload_conf()"),
        )

    name_standbys("*")
    need(
        until(
            lambda: sql(london.root, "select from pg_stat_replication where sync_state = 'sync'"),
        ),
        "the standby is not synchronous",
    )
    net.run("nodes", "stop", "ledger/0/0")
    config = net.host / "ledger-0-0.toml"
    need("single_copy = true" in config.read_text(), "the agent's configuration")
    config.write_text(config.read_text().replace("single_copy = true", ""))
    url_file = net.host / "keys/ledger-0-0.url"
    agent = net.spawn("postgres", "agent", "--config", config, "--url-file", url_file, name="agent")
    pay(london, "first", "frankfurt")
    need(ended(london), "the first payment")
    time.sleep(3)

    # The standby confirms the send, and is dead before the agent's next step.
    agent.send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.2)
        pay(london, "second", "frankfurt")
        copied = one(london.root, STEP)
        standby.crash()
        time.sleep(1.1)
    finally:
        agent.send_signal(signal.SIGCONT)
    need(until(lambda: sql(london.root, WAITING), 10), "no step waits")
    time.sleep(3)
    if CONTROL:
        sql(london.root, f"select pg_cancel_backend(pid) from ({WAITING}) it")
        time.sleep(0.1)
    name_standbys("")
    said = net.root / "agent.err"
    need(until(lambda: "no synchronous standby" in said.read_text()), "the agent did not wait")
    time.sleep(2)
    arrived = one(
        frankfurt.app, "select count(*) from tidewater.received where reference = 'second'"
    )
    print("the agent waits:", said.read_text().strip().splitlines()[-1][:130])
    agent.kill()
    agent.wait()

    # The primary is lost. The standby has everything that the agent may have signed.
    net.run("nodes", "stop", "database/0")
    standby.start()
    standby.tool("pg_ctl", "promote", "-D", standby.data)
    london.point_at(standby.port)
    third = Server(net, "third")
    third.copy_of(london.root, standby=True)
    third.start()
    name_standbys("*")
    url_file.write_text(london.agent)
    net.spawn("postgres", "agent", "--config", config, "--url-file", url_file, name="again")

    def log():
        return (net.root / "again.err").read_text()

    need(
        until(lambda: "refuses to sign" in log() or "is active" in log()),
        "the agent did not start",
    )
    lost = re.search(r"signed at height (\d+)", log())
    print(
        f"the standby ends at step {copied}; signed beyond it: {lost and lost[1]}; credited in "
        f"frankfurt from that step: {arrived}"
    )
    verdict(not lost and not arrived, "the agent signed a step that only the primary had")
