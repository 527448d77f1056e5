# test: install_grants_again_to_roles_that_are_created_after_a_plain_dump_is_loaded
#   bug: sql-12
# test: an_owners_revocation_outlasts_a_dump_and_an_install
#   arguments: --revoked
#   bug: sql-12
"""After the restore of a dump, `install` sets the lost privileges, and no others.

A plain dump is loaded on a server without the three roles, which are then created. In the control
they exist before.

--revoked: the owner had shut the applications out, and the restore is complete. The control does
not run `install`.
"""

import subprocess
import sys

import psycopg
from common import CONTROL, Bank, Server, ended, pay, program, sql, status, verdict

REVOKED = "--revoked" in sys.argv
ROLES = """create role tidewater_app; create role tidewater_sender; create role tidewater_agent;
    create role ledger_agent login in role tidewater_agent;
    create role ledger_app login in role tidewater_app"""

with Bank() as net:
    london, frankfurt = net.db
    REVOKED and sql(london.owner, "revoke usage on schema ledger from tidewater_app")
    net.run("nodes", "stop", "ledger/0/0")
    dump = subprocess.check_output([program("pg_dump"), london.root])
    net.run("nodes", "stop", "database/0")
    server, admin = Server(net, "new", london.port), london.root.replace("/ledger?", "/postgres?")
    server.empty()
    server.tool(
        "initdb", "-D", server.data, "-U", "postgres", "-E", "UTF8", "--locale=C", "-A", "trust"
    )
    server.start("unix_socket_directories=")
    sql(admin, "create role ledger_owner login")
    sql(admin, "create database ledger owner ledger_owner")
    has_roles = CONTROL or REVOKED
    has_roles and sql(admin, ROLES)
    subprocess.run(
        [program("psql"), "-q", london.root], input=dump, capture_output=True, check=True
    )
    has_roles or sql(admin, ROLES)
    if not (REVOKED and CONTROL):
        net.run("postgres", "install", "--database", london.root, "--confine-apps")
    net.run("nodes", "start", "ledger/0/0", check=False)
    try:
        pay(london, "rent", "frankfurt")
    except psycopg.errors.InsufficientPrivilege:
        verdict(REVOKED, "install left the applications without their privileges")
    verdict(
        not REVOKED and ended(london, 40) and status(london, "rent") == "delivered",
        "install undid the owner's revocation" if REVOKED else "the agent delivers nothing",
    )
