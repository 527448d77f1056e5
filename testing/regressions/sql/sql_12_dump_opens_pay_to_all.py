# test: a_dump_restored_without_its_roles_lets_nobody_pay_from_anothers_account
#   bug: sql-12
# test: a_dump_restored_without_privileges_lets_nobody_pay_from_anothers_account
#   arguments: --no-acl
#   bug: sql-12
"""Q121: once a dump has been restored into a new server, any application can pay from any account.

The new server has the owner's role, but not Tidewater's three, which `install` creates.
pg_restore warns of the grants that it could not make. `install --confine-apps`, which the guide
asks for after a restore, succeeds. With `--no-acl` the dump is restored with that option, and
nothing warns at all.

The control creates the three roles before the restore.
"""

import subprocess
import sys

import psycopg
from common import CONTROL, Bank, Server, ended, need, pay, program, sql, verdict

with Bank() as net:
    london, frankfurt = net.db
    sql(
        london.owner,
        """select ledger.deposit('{treasury,shop}', 'EUR', 5000);
                         select ledger.assign('{treasury}', 'treasurer'),
                             ledger.assign('{shop}', 'shop')""",
    )
    net.run("nodes", "stop", "ledger/0/0")
    dump = subprocess.check_output([program("pg_dump"), "-Fc", london.root])
    net.run("nodes", "stop", "database/0")

    server, admin = Server(net, "new", london.port), london.root.replace("/ledger?", "/postgres?")
    (
        server.empty(),
        server.tool(
            "initdb", "-D", server.data, "-U", "postgres", "-E", "UTF8", "--locale=C", "-A", "trust"
        ),
    )
    server.start("unix_socket_directories=")
    (
        sql(admin, "create role ledger_owner login createrole"),
        sql(admin, "create database ledger owner ledger_owner"),
    )
    CONTROL and sql(
        admin,
        "create role tidewater_app; create role tidewater_sender; create role tidewater_agent",
    )
    flags = ["--no-acl"] * ("--no-acl" in sys.argv and not CONTROL)
    restored = subprocess.run(
        [program("pg_restore"), "-d", london.root, *flags], input=dump, capture_output=True
    )
    print("pg_restore ends with:", restored.stderr.decode().strip().splitlines()[-1:])
    net.run("postgres", "install", "--database", london.root, "--confine-apps")
    sql(
        london.owner,
        "create role ledger_agent login in role tidewater_agent; create role shop login in role "
        "tidewater_app",
    )
    net.run("nodes", "start", "ledger/0/0")

    london.app = london.app.replace("ledger_app", "shop")
    pay(london, "its own", "frankfurt", sender="shop")
    try:
        sql(
            london.app,
            "select tidewater.pay('not its own', 'treasury', 'frankfurt', '8', 'EUR', 5000)",
        )
    except psycopg.errors.InsufficientPrivilege as error:
        print(error)
    need(ended(london), "the sends did not end")
    taken = sql(
        frankfurt.app,
        "select sender, amount::text from tidewater.received where sender = 'treasury' and "
        "refusal is null",
    )
    print("frankfurt has credited:", taken)
    verdict(not taken, "an application paid from another login's account")
