# test: a_replayed_base_backup_has_its_twins_books_and_pays_each_key_once
#   arguments: base
# test: a_replayed_dump_has_its_twins_books_and_pays_each_key_once
#   arguments: dump
# test: a_replayed_snapshot_has_its_twins_books_and_pays_each_key_once
#   arguments: snapshot
"""Two databases pay each other while london is backed up, lost, restored and replayed.

The steps are those of docs/operating/restore-a-database.md. The lost server then comes back. It is
the unharmed twin, and also an old primary, which must take no send. A tenth of the payments are to
an account that does not exist, so refunds are in flight too. The applications never stop.
"""

import itertools
import json
import os
import shutil
import signal
import sys
import threading
from pathlib import Path

import psycopg
from fixture import Network, Server, at_exit, execute, expect, main, say, until

AGENT = "ledger/0/0"
PAY = "select ledger.pay(%s, %s, %s, %s, 'EUR', 0.01, %s)"
OPEN_SENDS = "select count(*) from tidewater.sends where status in ('waiting', 'sent')"
TOTAL = "select sum(balance) from ledger.balances where asset = 'EUR'"


class Application:
    """Pays from three accounts, and repeats each key until its commit is confirmed."""

    def __init__(self, database, destination):
        self.database, self.destination, self.confirmed = database, destination, {}
        self.stopping, self.errors = threading.Event(), []
        self.threads = [threading.Thread(target=self.run, args=it, daemon=True) for it in "012"]
        at_exit(self.stopping.set)
        for thread in self.threads:
            thread.start()

    def pay(self, link, key):
        recipient = "nobody" if key.endswith("7") else "7"
        return link.execute(PAY, (key, key[0], self.destination, recipient, key)).fetchone()[0]

    def connect(self):
        return psycopg.connect(self.database.url("ledger_app"), autocommit=True)

    def run(self, sender):
        link = None
        for key in (f"{sender}-{it}" for it in itertools.count()):
            while key not in self.confirmed:
                try:
                    link = link or self.connect()
                    self.confirmed[key] = self.pay(link, key)
                except psycopg.OperationalError:
                    link = link and link.close()
                    self.stopping.wait(0.2)
                except psycopg.Error as error:
                    self.errors.append(error)
                    return
            if self.stopping.wait(0.01):
                return

    def await_progress(self):
        goal = len(self.confirmed) + 200
        until("payments", lambda: len(self.confirmed) > goal)

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        expect(not self.errors, f"a good payment has failed for good: {self.errors}")


def base_backup(_net, london):
    return Server(copy_of=london)


def dump(net, london):
    server = Server()
    server.tool("pg_dump", "-Fc", "-f", "dump", london.url("postgres"))
    for role in ("agent", "app", "sender"):
        server.sql(f"create role tidewater_{role}")
    server.sql("create role ledger_agent login in role tidewater_agent")
    server.sql("create role ledger_app login in role tidewater_app")
    server.tool("pg_restore", "-d", server.url("postgres"), "dump")
    net.run("postgres", "install", "--database", server.url())
    return server


def snapshot(net, london):
    """Copies the files of one instant, by pausing the server that this script has started."""
    server, first = Server(copy_of=london), net.pid("database/0")
    server.crash()
    shutil.rmtree(server.data)
    os.kill(first, signal.SIGSTOP)
    children = [int(it) for it in Path(f"/proc/{first}/task/{first}/children").read_text().split()]
    try:
        for pid in children:
            os.kill(pid, signal.SIGSTOP)
        execute("cp", "-a", net.data("database/0") / "data", server.data)
    finally:
        for pid in [*children, first]:
            os.kill(pid, signal.SIGCONT)
    (server.data / "postmaster.pid").unlink()
    server.start()
    return server


def takes_no_send(database):
    done = database.psql("select ledger.pay('new', '0', 'frankfurt', '7', 'EUR', 1)", "ledger_app")
    return "takes no send" in done.text


def compare_books(restored, twin, step):
    """The twin may also have sends that never left, and one step that the agent never signed."""
    sends = "select id, key, sender, recipient, amount, reference, sent_at from tidewater.sends"
    ours, theirs = (set(it.sql(sends).splitlines()) for it in (restored, twin))
    expect(ours <= theirs, f"the twin lacks the sends {ours - theirs}")
    lost = "'{" + ",".join(it.split("|")[0] for it in theirs - ours) + "}'"
    left = f"select id from tidewater.sends where id = any ({lost}) and status <> 'waiting'"
    expect(not twin.sql(left), "the restored database lacks a send that has left")
    for query in [
        f"""select at, send, debit, credit, asset, amount from ledger_private.entries
            where coalesce(step, 0) <= {step} and coalesce(send, 0) <> all ({lost})""",
        f"""select step, kind, source, era, sequence, recipient, amount, reference, send, refusal,
            at from tidewater_private.all_received where step <= {step}""",
        f"""select send, step, status, reason, at
            from tidewater_private.all_outcomes where step <= {step}""",
    ]:
        ours, theirs = (sorted(it.sql(query).splitlines()) for it in (restored, twin))
        expect(ours == theirs, f"the twins differ in {set(ours) ^ set(theirs)}: {query}")


def check():
    net = Network.local("postgres,postgres", replicas=1, checkpoint_ms=50)
    london, frankfurt = net.database(0), net.database(1)
    total = sum(float(it.sql(TOTAL)) for it in (london, frankfurt))
    ours, theirs = Application(london, "frankfurt"), Application(frankfurt, "london")
    ours.await_progress()
    restored = {"base": base_backup, "dump": dump, "snapshot": snapshot}[sys.argv[1]](net, london)
    ours.await_progress()
    net.stop("database/0")
    net.stop(AGENT)

    url_file = net.host / "keys/ledger-0-0.url"
    url_file.write_text(restored.url("ledger_agent"))
    ours.database = restored
    net.start(AGENT)
    until("the agent's refusal", lambda: "postgres replay" in net.log(AGENT))
    expect(takes_no_send(restored), "a restored database took a send before its replay")
    server = f"127.0.0.1:{restored.port}/ledger"
    flags = ["--config", net.config(AGENT), "--url-file", url_file, "--server", server]
    said = net.run("postgres", "replay", *flags, "--json").stdout
    *listed, result = (json.loads(it) for it in said.splitlines())
    put_back = {it["key"]: it["send"] for it in listed if it["fate"] == "put_back"}
    say(f"put back {len(put_back)} sends:", result)
    expect(len(put_back) > 100 and result["unposted"] == 0, "the replay is incomplete")

    net.start("database/0")
    until("the old primary", lambda: london.psql("select").code == 0)
    expect(takes_no_send(london), "the old primary took a send")
    compare_books(restored, london, result["step"])

    net.await_ready(AGENT)
    expect(takes_no_send(restored), "the database took a send before its owner opened the gate")
    net.run("postgres", "open-gate", *flags)
    ours.await_progress()
    expect(takes_no_send(london), "the old primary took a send")

    for payer, payee in [(ours, frankfurt), (theirs, restored)]:
        payer.stop()
        with payer.connect() as link:
            again = {key: payer.pay(link, key) for key in payer.confirmed}
        # A send that never left was lost with its server, and its repeat has an unused id.
        renewed = {it for key, it in again.items() if it != payer.confirmed[key]}
        expect(not renewed & set(payer.confirmed.values()), "an id was used for two sends")
        expect(payer is theirs or put_back.items() <= again.items(), "a repeat paid again")
        until("the outcomes", lambda it=payer.database: it.sql(OPEN_SENDS) == "0")
        arrived = payee.sql("select reference from tidewater.received where kind = 'transfer'")
        expect(sorted(arrived.split()) == sorted(again), "a key was not paid exactly once")
    after = sum(float(it.sql(TOTAL)) for it in (restored, frankfurt))
    expect(round(after - total, 2) == 0, f"the books have {after} EUR in place of {total}")


main(check)
