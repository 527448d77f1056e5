"""The ways in which frankfurt loses its server, each followed by its runbook."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from customers import HttpCustomer, SqlCustomer
from fixture import Server, execute, expect, need, say, spawn, stop, until, within
from stage import FRANKFURT, LONDON

AGENT = "ledger/1/0"
NEW_SEND = "select ledger.pay('probe', '90', 'london', '90', 'EUR', 1)"
HEIGHT = "select tidewater.newest_step() - tidewater_private.era_offset()"
WAL_BYTES = "select greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0'"


def senders(stage):
    return [it for it in stage.customers if isinstance(it, SqlCustomer)]


def point_agent_at(stage, *servers):
    hosts = ",".join(f"127.0.0.1:{it.port}" for it in servers)
    url = servers[0].url("ledger_agent").replace(f"127.0.0.1:{servers[0].port}", hosts)
    stage.net.stop(AGENT)
    (stage.net.host / "keys/ledger-1-0.url").write_text(url + "\n")
    stage.net.start(AGENT)


def leave_ups_server(stage):
    """Moves the ledger to a server of the script's own, so that it can be crashed and copied."""
    stage.net.stop(AGENT)
    stage.books[FRANKFURT] = Server(copy_of=stage.books[FRANKFURT])
    stage.net.stop("database/1")
    point_agent_at(stage, stage.books[FRANKFURT])
    stage.net.await_ready(AGENT)


def expect_shut(server, bug):
    done = server.psql(f"set statement_timeout = '10s'; {NEW_SEND}", "ledger_app")
    expect("takes no send" in done.text, f"{bug}: {done.text}")


def base_backup(stage):
    replay(stage, Server(copy_of=stage.books[FRANKFURT]))


def dump(stage):
    old, new = stage.books[FRANKFURT], Server()
    new.tool("pg_dumpall", "--roles-only", "-f", "roles", "-d", old.url("postgres"))
    new.tool("pg_dump", "-Fc", "-f", "dump", old.url("postgres"))
    new.tool("psql", "-qf", "roles", new.url("postgres"))
    new.tool("pg_restore", "-d", new.url("postgres"), "dump")
    stage.net.run("postgres", "install", "--database", new.url())
    replay(stage, new)


def snapshot(stage):
    """Copies the files of one instant, while the server's processes are paused."""
    old = stage.books[FRANKFURT]
    new, first = Server(copy_of=old), old.process.pid
    new.crash()
    shutil.rmtree(new.data)
    os.kill(first, signal.SIGSTOP)
    children = [int(it) for it in Path(f"/proc/{first}/task/{first}/children").read_text().split()]
    for pid in children:
        os.kill(pid, signal.SIGSTOP)
    execute("cp", "-a", old.data, new.data)
    for pid in [*children, first]:
        os.kill(pid, signal.SIGCONT)
    (new.data / "postmaster.pid").unlink()
    new.start()
    replay(stage, new)


def lagging_standby(stage):
    """An asynchronous standby stops following, and is promoted. That makes it an old backup."""
    standby = Server(stage.books[FRANKFURT], "lagging")
    stage.advance()
    standby.set("primary_conninfo", "")
    standby.sql("select pg_promote()", "postgres")
    replay(stage, standby)


def compare_with_twin(restored, twin):
    """The twin is the lost server. It may also have sends that never left.

    `replayed_times.py` compares the rows' times.
    """
    step = twin.sql("select tidewater.newest_step()")
    for rows in [
        "id, key, sender, recipient, amount, reference, sequence, era from tidewater.sends"
        " where status <> 'waiting'",
        f"send, step, status, reason from tidewater.outcomes where step <= {step}",
        "step, source, sequence, kind, recipient, amount, reference, send, refusal"
        f" from tidewater.received where step <= {step} and recipient not like 'late-%'",
    ]:
        ours, theirs = (set(it.sql(f"select {rows}").splitlines()) for it in (restored, twin))
        is_equal = theirs <= ours if "tidewater.sends" in rows else theirs == ours
        expect(is_equal, f"P366: the twins differ in {[*ours ^ theirs][:5]} of {rows}")


def replay(stage, backup):
    net, twin, late = stage.net, stage.books[FRANKFURT], f"late-{backup.port}"
    in_backup = set(backup.sql("select key from tidewater.sends", "ledger_app").split())
    open_account = f"insert into ledger_private.accounts values ('{late}')"
    twin.sql(open_account)
    latecomer = stage.join(HttpCustomer, LONDON, FRANKFURT, late)
    stage.advance()

    twin.crash()
    stage.stopped_applications.add(FRANKFURT)
    left = {each.key for it in senders(stage) for each in it.payments if "sequence" in each.told}
    stage.books[FRANKFURT] = backup
    point_agent_at(stage, backup)

    flags = ["--config", "ledger-1-0.toml", "--url-file", "keys/ledger-1-0.url"]
    flags += ["--server", f"127.0.0.1:{backup.port}/ledger"]

    def command(verb):
        done = execute(net.program, "postgres", verb, *flags, cwd=net.host, check=False)
        expect(done.code == 0, f"P350: `{verb}` fails: {done.text}")
        return done.stdout

    expect(stage.health_says("postgres replay"), "P349: `health` does not print the command")
    expect_shut(backup, "P351")
    expect(not net.is_ready(AGENT), "P349: the agent went on without a replay")
    killed = spawn(net.program, "postgres", "replay", *flags, cwd=net.host, stdout=subprocess.PIPE)
    killed.stdout.readline()
    stop(killed, signal.SIGKILL)
    said = command("replay")
    listed = r'(?:Put back|An earlier run replayed) send \d+ with key "(.*?)"'
    put_back = set(re.findall(listed, said))
    say(f"put back {len(put_back)} sends:", said.splitlines()[-3])
    need(left - in_backup, "no send left after the backup")
    expect(left - in_backup <= put_back, f"P352: not listed: {left - in_backup - put_back}")
    command("replay")
    twin.start()
    expect_shut(twin, "P367")
    compare_with_twin(backup, twin)

    stage.advance([it for it in stage.customers if it.destination == FRANKFURT])
    expect_shut(backup, "P351")
    unposted = "select count(*) from tidewater_private.unposted"
    expect(backup.sql(unposted) != "0", "P353: the credits to a lost account are not shown")
    backup.sql(open_account)
    replayed = int(re.search(r"every step of the journal, up to (\d+)", said)[1])
    latecomer.payee_is_lost = range(replayed + 1, int(backup.sql(HEIGHT)) + 3)
    retry = "select tidewater_private.retry_unposted()"
    is_posted = within(60, lambda: (backup.sql(retry), backup.sql(unposted))[1] == "0")
    expect(is_posted, "P353: entries stay unposted")
    command("open-gate")
    stage.stopped_applications.clear()
    stage.advance()
    expect_shut(twin, "P367")
    twin.stop()
    shutil.rmtree(twin.data)


def failover(stage):
    """Twice, with three standbys at first. The agent lists them all, and is not restarted."""
    net, primary = stage.net, stage.books[FRANKFURT]
    primary.sql("grant pg_read_all_stats to ledger_owner", "postgres")
    settings = "synchronous_standby_names = 'ANY 1 (db1, db2, db3)'\nwal_keep_size = 512MB"
    standbys = {f"db{it}": Server(primary, f"db{it}", settings) for it in (1, 2, 3)}
    primary.set("synchronous_standby_names", "ANY 1 (db1, db2, db3)")
    config = net.config(AGENT)
    config.write_text(config.read_text().replace("single_copy = true\n", ""))
    point_agent_at(stage, primary, *standbys.values())
    for sender in senders(stage):
        for payment in sender.payments:
            payment.told.pop("was_lost", None)

    for _ in range(2):
        stage.advance()
        primary.crash()
        positions = {}

        def is_still(positions=positions):
            before = dict(positions)
            positions.update({name: int(it.sql(WAL_BYTES)) for name, it in standbys.items()})
            return positions == before

        until("the standbys' WAL", is_still)
        old, primary = primary, standbys.pop(max(positions, key=positions.get))
        primary.sql("select pg_promote()", "postgres")
        for name, it in standbys.items():
            it.set("primary_conninfo", f"{primary.url('postgres')}&application_name={name}")
        stage.books[FRANKFURT] = primary
        old.start()
        expect_shut(old, "P367")
        stage.advance()
        net.stop(AGENT)
        net.start(AGENT)
        stage.advance()
        expect_shut(old, "P367")
    lost = [each for it in senders(stage) for each in it.payments if each.fact("was_lost")]
    expect(not lost, f"P82: a failover has lost confirmed sends: {lost[:3]}")
