# test: a_copy_of_an_agent_beside_an_old_mark_takes_no_word_after_a_move
#   arguments: old-mark
# test: a_copy_of_a_running_network_signs_nothing
#   arguments: running
# test: an_agent_whose_standby_has_signed_since_takes_no_word_after_a_move
#   arguments: standby
"""Copies that are no move. The validators' logs are copies too, so they could refute no word.

old-mark: the network is copied while it is stopped, but the agent's mark is from an earlier time.
running: the agent's mark is copied some steps after its journal, as `cp` does to a running network.
standby: every file is there, but another agent, with files of its own, made the last steps.
"""

import re
import shutil
import sys

from fixture import Network, execute, expect, free_port, main, stop, until, within
from steps import AGENT, FILES, give_word, move, pay_from_database, verdict


def step(net):
    return int(net.database(1).sql("select step from tidewater_private.last_step"))


def await_steps(net):
    goal = step(net) + 4
    until("steps", lambda: step(net) >= goal)


def old_mark(net):
    mark = net.host / f"{FILES}.mark"
    old = mark.read_bytes()
    await_steps(net)
    net.down()
    mark.write_bytes(old)


def running(net):
    journal, early = net.host / f"{FILES}.journal", net.root / "early"
    execute("cp", "-a", journal, early)
    await_steps(net)
    net.down()
    shutil.rmtree(journal)
    early.rename(journal)


def standby(net):
    config = net.host / "second.standby"
    text = net.config(AGENT).read_text().replace(FILES, "second.last-signed")
    config.write_text(re.sub(r'metrics = ".*"', f'metrics = "127.0.0.1:{free_port()}"', text))
    flags = ["--config", config, "--url-file", net.host / "keys/ledger-1-0.url"]
    second = net.spawn("postgres", "agent", *flags, name="second")
    until("the standby to follow", (net.host / "second.last-signed").exists)
    net.stop(AGENT)
    await_steps(net)
    stop(second)
    net.down()


def check():
    net = Network.local("reference,postgres", replicas=1)
    pay_from_database(net, "before")
    {"old-mark": old_mark, "running": running, "standby": standby}[sys.argv[1]](net)
    move(net)
    give_word(net)
    net.spawn("up", "--http", "127.0.0.1:0")
    expect(verdict(net) == "barred", "`health` asks for a word that must not count")
    before = step(net)
    net.await_ready("ledger/0/0")
    expect(not within(3, lambda: step(net) != before), "a stale copy has made a step")


main(check)
