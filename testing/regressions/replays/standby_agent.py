# test: a_standby_agent_needs_no_word_after_a_failover_and_takes_no_restored_store_without_one
"""Two agents with files of their own serve a database that has a synchronous standby.

The first agent dies with the primary, and the second goes on after the promotion. Then the first
follows it for a while, and misses some heartbeats, which no validator sees. A backup from before
those is promoted just as the standby was, and the first agent must not take it for current.
"""

import re
import time
from urllib.request import urlopen

from fixture import Network, Server, expect, free_port, main, stop, until

FIRST = "ledger/0/0"
ASKS_FOR_WORD = "store-is-current"


def step(server):
    return int(server.sql("select step from tidewater_private.last_step"))


def await_steps(server, count):
    goal = step(server) + count
    until("steps", lambda: step(server) >= goal)


def add_standby(server):
    standby = Server(copy_of=server, standby="second")
    server.set("synchronous_standby_names", "second")
    return standby


def promote(server):
    server.tool("pg_ctl", "promote", "-D", server.data)


def await_following(file, since):
    """Waits until an agent has copied a header that is later than `since` by the clocks' skew."""
    until("a followed header", lambda: file.exists() and file.stat().st_mtime > since + 6)
    # That header may be much older than its copy, but the next is not.
    copied = file.stat().st_mtime
    until("another header", lambda: file.stat().st_mtime > copied)


def is_ready(port):
    try:
        return urlopen(f"http://127.0.0.1:{port}/readyz", timeout=5).status == 200
    except OSError:
        return False


def check():
    net = Network.local("postgres,reference", replicas=1)
    net.stop(FIRST)
    primary = Server(copy_of=net.database(0), settings="wal_keep_size = 256MB")
    net.stop("database/0")
    primary.sql("grant pg_read_all_stats to ledger_owner", "postgres")
    standby, started = add_standby(primary), time.time()
    url_file = net.host / "keys/ledger-0-0.url"
    hosts = f":{primary.port},127.0.0.1:{standby.port}/"
    url_file.write_text(primary.url("ledger_agent").replace(f":{primary.port}/", hosts))
    settings = re.sub(r"(?m)^single_copy.*\n", "", net.config(FIRST).read_text())
    net.config(FIRST).write_text(settings)
    net.start(FIRST)
    net.await_ready(FIRST)

    config, port = net.host / "second.toml", free_port()
    settings = re.sub(r'metrics = ".*"', f'metrics = "127.0.0.1:{port}"', settings)
    config.write_text(settings.replace("ledger-0-0.last-signed", "second.last-signed"))
    flags = ["--config", config, "--url-file", url_file]
    second = net.spawn("postgres", "agent", *flags, name="second")
    await_following(net.host / "second.last-signed", started)

    primary.crash()
    net.stop(FIRST)
    promote(standby)
    add_standby(standby)
    log = net.root / "second.err"
    until("the second agent", lambda: is_ready(port) or ASKS_FOR_WORD in log.read_text())
    expect(ASKS_FOR_WORD not in log.read_text(), "a failover needed the operator's word")

    net.start(FIRST)
    until("the first agent to stand by", lambda: "stands by" in net.log(FIRST))
    await_steps(standby, 3)
    net.stop(FIRST)
    restored = Server(copy_of=standby, standby="backup")
    until("the backup to stream", lambda: restored.sql("select pg_last_wal_receive_lsn()"))
    promote(restored)
    await_steps(standby, 2)
    stop(second)
    standby.crash()
    add_standby(restored)
    before, logged = step(restored), len(net.log(FIRST))
    url_file.write_text(restored.url("ledger_agent"))
    net.start(FIRST)
    until("a verdict", lambda: net.is_ready(FIRST) or ASKS_FOR_WORD in net.log(FIRST)[logged:])
    expect(step(restored) == before, "the standby agent has signed on a restored store")


main(check)
