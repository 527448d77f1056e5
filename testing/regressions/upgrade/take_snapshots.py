"""Does what `upgrade --check` asks of the moment `eventful` in an archive of `../governors`.

Its argument is the archive, to which it adds the moment `snapshotted`. TIDEWATER_BIN must run the
release that made the archive, with the clock set back as it was then. No relayer runs, so the
payments in the lanes stay there. frankfurt sends more, which hurries its agent's snapshot.
"""

import sys
import time
from pathlib import Path

import archives
from fixture import Network, Server, execute, main

ARCHIVE = Path(sys.argv[1])


def hurry_agent(server: Server) -> None:
    def snapshot() -> str:
        query = "select max(position) from tidewater_private.records where log = 1"
        return server.sql(query, "postgres")

    server.sql("alter role ledger_app login", "postgres")
    before = snapshot()
    while snapshot() == before:
        pay = f"select ledger.pay('hurry-{time.time()}', '0', 'london', '8', 'EUR', 1, '')"
        server.sql(pay, "ledger_app")
        time.sleep(0.05)


def check() -> None:
    net, server = Network(), Server()
    archives.unpack(net, ARCHIVE, "eventful", server)
    relayer = net.config("relayer/0")
    away = relayer.rename(net.root / relayer.name)
    net.up()
    hurry_agent(server)
    net.stop("ledger/1/0")
    for ledger, name in ((0, "london"), (2, "madrid")):
        archives.hurry_snapshot(net, ledger, name)
    # The other replicas finish their snapshots.
    time.sleep(10)
    net.down()
    away.rename(relayer)
    (archives.set_aside(net, "snapshotted") / "dump.sql").write_text(archives.dump_of(server))
    execute("tar", "-xJf", ARCHIVE, "-C", net.root, "eventful")
    archives.pack(net, ARCHIVE, "eventful", "snapshotted")


main(check)
