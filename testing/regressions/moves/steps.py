"""Copies of a network's files, and what an operator does after a move."""

import shutil

from fixture import execute, expect, need, until, within

AGENT = "ledger/1/0"
FILES = "ledger-1-0.last-signed"


def move(net):
    """Copies the network's folder, as to another disk, and deletes the original."""
    execute("cp", "-a", net.dir, net.root / "moved")
    shutil.rmtree(net.dir)
    (net.root / "moved").rename(net.dir)


def pay_from_database(net, key):
    database = net.database(1)
    send = f"select ledger.pay('{key}', '1', 'london', '2', 'EUR', 3)"
    until("the send", lambda: database.psql(send, "ledger_app").code == 0)
    status = f"select status from tidewater.sends where key = '{key}'"
    until("its delivery", lambda: database.sql(status) == "delivered")


def verdict(net):
    """Waits until `health` says whether the agent's operator may vouch for it, and returns that."""

    def find():
        expect(not net.is_ready(AGENT), "a copy of an agent signs by itself")
        text = net.run("health", check=False).text
        asks = "`health` on the agent's host shows how to say so"
        return "asks" if asks in text else "no operator's word counts" in text and "barred"

    return need(within(120, find), net.run("health", check=False).text)


def skip_checks(net, node):
    net.config(node).write_text(f"skip_validator_checks = true\n{net.config(node).read_text()}")


def give_word(net, files=FILES):
    (net.host / f"{files}.store-is-current").touch()
