# test: a_standby_agent_that_was_down_during_a_revision_takes_over
#   bug: a-standby-that-missed-a-revision
"""A standby has its copy of `NODE_KEY.next`, and is down while the agent's key is revised."""

import re
import shutil
import tomllib

from fixture import Network, expect, free_port, main, stop, until

AGENT = "ledger/1/0"


def check():
    net = Network.local("reference,postgres", replicas=1)
    bank, settings, second = net.database(1), net.config(AGENT).read_text(), net.host / "second"
    key = tomllib.loads(settings)["key"]
    second.mkdir()
    shutil.copy(net.host / key, second / "agent.key")
    settings = re.sub(r'metrics = ".*"', f'metrics = "127.0.0.1:{free_port()}"', settings)
    settings = settings.replace(key, "second/agent.key")
    (net.host / "second.toml").write_text(settings.replace("ledger-1-0.last", "second/agent.last"))
    flags = "--config", net.host / "second.toml", "--url-file", net.host / "keys/ledger-1-0.url"
    standby = net.spawn("postgres", "agent", *flags, name="standby")
    until("the standby", (second / "agent.last-signed").exists)
    stop(standby)

    def insist(*words):
        until(" ".join(words), lambda: net.run(*words, check=False).code == 0)

    def step():
        return int(bank.sql("select step from tidewater_private.last_step"))

    next_key = net.host / f"{key}.next"
    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", next_key).text)[0]
    shutil.copy(next_key, second / "agent.key.next")
    insist("keys", "propose", "revision", "--ledger", "frankfurt", "--agent", public)
    net.govern(1, "keys", "sign", "revision")
    insist("committee", "propose", "proposal.toml", "--revision", "revision")
    votes = [f"--key={net.host}/keys/validator-{it}.vote.key" for it in range(3)]
    net.run("committee", "approve", "proposal.toml", *votes)
    net.run("keys", "submit", "revision")
    until("the agent's switch", lambda: not next_key.exists())
    switched = step()
    until("steps with the new key", lambda: step() > switched + 1)

    net.stop(AGENT)
    last = step()
    standby = net.spawn("postgres", "agent", *flags, name="standby")
    until("a verdict", lambda: standby.poll() is not None or step() > last + 2)
    expect(standby.poll() is None, f"it exits: {(net.root / 'standby.err').read_text()[-300:]}")


main(check)
