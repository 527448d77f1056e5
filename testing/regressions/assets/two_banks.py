# test: two_banks_with_their_own_books_pay_each_other_by_the_guide
"""Types docs/building/two-banks.md on two new servers, and goes on to the cap and a new asset."""

import os
import re
from pathlib import Path

from fixture import BIN, Network, Server, execute, expect, http, main, spawn, until, within
from tidewater import reported_genesis

GUIDE = Path(__file__).resolve().parents[3] / "docs/building/two-banks.md"


def new_bank():
    server = Server()
    server.sql("create role owner login createrole", "postgres", "postgres")
    server.sql("create database bank owner owner", "postgres", "postgres")
    return server


def follow_guide(net, london, frankfurt):
    (net.root / "bin").mkdir()
    (net.root / "bin/tidewater").symlink_to(BIN)
    postgres = execute("pg_config", "--bindir").stdout.strip()
    env = {
        **os.environ,
        "PATH": f"{net.root}/bin:{os.environ['PATH']}:{postgres}",
        "LONDON": f"127.0.0.1:{london.port}/bank",
        "FRANKFURT": f"127.0.0.1:{frankfurt.port}/bank",
    }

    def shell(text):
        return execute("bash", "-ec", text, check=False, cwd=net.root, env=env)

    # The first block only names the two databases.
    for language, text in re.findall(r"(?s)```(\w+)\n(.*?)```", GUIDE.read_text())[1:]:
        if language == "sql":
            (net.root / "bank.sql").write_text(text)
        elif text.startswith("tidewater up"):
            with open(net.root / "up.err", "w") as log:
                spawn("bash", "-c", f"exec {text}", cwd=net.root, env=env, stdout=log, stderr=log)
        elif language == "sh":
            expect((done := shell(text)).code == 0, f"{text} failed: {done.text}")
        else:
            for command, shown in re.findall(r"(?m)^\$ (.*)\n((?:[^$].*\n)*)", text):
                pattern = re.escape(shown).replace(re.escape("...\n"), "(?s:.*)")
                pattern = pattern.replace(re.escape("..."), ".*")
                agrees = within(120, lambda c=command, p=pattern: re.fullmatch(p, shell(c).stdout))
                expect(agrees, f"`{command}` prints {shell(command).text}")


def pay(bank, key, asset, amount):
    """Pays from london, and returns how that ended."""
    send = f"select tidewater.pay('{key}', 'GB33', 'frankfurt', 'DE89', '{asset}', {amount})"
    bank.sql(send, "owner", "bank")
    ended = f"select status from tidewater.sends where key = '{key}' and ended_at is not null"
    return until("an outcome", lambda: bank.sql(ended, "owner", "bank"))


def check():
    net, london, frankfurt = Network(), new_bank(), new_bank()
    follow_guide(net, london, frankfurt)

    url = re.search(r"http://\S+", (net.root / "up.err").read_text())[0].rstrip("/")
    assets = http(f"{url}/v1/network")[1]["assets"]
    expect([it["home"] for it in assets] == [None] * 4, f"HTTP shows {assets}")
    assets = reported_genesis(url).assets
    expect(not any(it.has_home for it in assets), f"Python reads {assets}")
    homes = london.sql("select count(*), count(home) from tidewater.assets", "owner", "bank")
    expect(homes == "4|0", f"SQL counts {homes} assets and homes")
    net.run("proof", "london/frankfurt/0", "--out", "first.proof")
    expect(net.json("verify", "first.proof")["outcome"] == "delivered", "the proof shows less")

    london.sql("insert into bank.credits values ('GB33', 1e6)", "owner", "bank")
    expect(pay(london, "over", "EUR", "49900.01") == "returned", "the cap did not bind")
    expect(pay(london, "all", "EUR", "49900.00") == "delivered", "the room was not there")

    net.run("committee", "propose", "next.toml", "--add-asset", "CHF:2")
    shown = net.run("committee", "show", "next.toml").text
    expect("It has no home" in shown, f"the approvers are told: {shown}")
    keys = sorted((net.dir / "hosts/office/keys").glob("validator-*.vote.key"))
    net.run("committee", "approve", "next.toml", *(it for key in keys for it in ("--key", key)))
    known = "select count(*) from tidewater.assets where name = 'CHF' and home is null"
    functions = re.search(r"(?s)create function.*\$\$;", (net.root / "bank.sql").read_text())[0]
    in_francs = functions.replace("create", "create or replace").replace("EUR", "CHF")
    for bank in (london, frankfurt):
        until("CHF", lambda it=bank: it.sql(known, "owner", "bank") == "1")
        bank.sql(in_francs, "owner", "bank")
    keys = "--key", net.key(1, 0), "--key", net.key(1, 1)
    net.run("limits", "set", "london/frankfurt", "--asset", "CHF", "--cap", "70", *keys)
    until("the cap", lambda: ",70.00," in net.run("positions", "--csv", check=False).stdout)
    expect(pay(london, "francs", "CHF", 70) == "delivered", "a new asset without a home is stuck")


main(check)
