# test: a_step_whose_sync_failed_is_durable_once_its_agent_has_started_again
#   bug: a-failed-sync-voided-a-step-of-the-journal
"""One sync of the journal fails, so the agent exits. It starts again, and the power fails."""

import errno
import os
import shutil
import signal
import sys
from pathlib import Path

from fixture import BIN, Network, at_exit, expect, folder, main, spawn, stop, until

sys.path.append(str(Path(__file__).parent.parent / "power"))
import powercut

AGENT = "ledger/0/0"


def check():
    net, volume = Network.local("postgres,reference", replicas=1), folder()
    database, config = net.database(0), net.config(AGENT)
    net.stop(AGENT)
    shutil.move(net.host / "ledger-0-0.last-signed.journal", volume / "journal")
    config.write_text(f'journal = "{volume}/journal"\n{config.read_text()}')
    disk = powercut.Disk(volume, powercut.build(folder()))
    at_exit(lambda: shutil.rmtree(disk.state))

    def start_agent():
        words = ["agent", "--config", config, "--url-file", net.host / "keys/ledger-0-0.url"]
        agent = spawn(BIN, "postgres", *words, env=os.environ | disk.env)
        net.await_ready(AGENT)
        return agent

    def journal():
        return net.json("postgres", "journal", "--config", config)

    agent = start_agent()
    # The step must have pages of its own, which no later step writes again.
    disk.rule("sync ????? *.steps", error=errno.EIO)
    request = "tidewater.request('set-' || n, '0', 'frankfurt', '2', 'EUR', 1)"
    rows = f"array(select {request} from generate_series(1, 300) n)"
    database.sql(f"select from ledger.pay_many({rows})", "ledger_app")
    until("the agent's exit", lambda: agent.poll() is not None)

    agent = start_agent()
    signed = journal()["newest_step"] - 1
    stop(agent, signal.SIGKILL)
    disk.cut()
    left = journal()
    expect(left["newest_step"] >= signed and not left["gaps"], f"signed steps are lost: {left}")


main(check)
