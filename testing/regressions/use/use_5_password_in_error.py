# test: a_misread_connection_string_logs_no_password
#   bug: use-5
"""The agent's connection string was saved by an editor that begins a UTF-8 file with a byte order
mark.

The agent may use the string or refuse it, but must not write its password to a log. --control
saves the file without that mark.
"""

import time

from common import CONTROL, Bug, Network, Server, main

PASSWORD = "made-up-7Hq2xV"


def check(folder):
    server = Server(folder / "server")
    server.set_up_ledger()
    url = server.url(f"relay:{PASSWORD}") + "?sslmode=disable"
    network = Network.with_database(folder / "net", url, single_copy=True)
    server.pay_and_wait("before")

    network.cli("nodes", "stop", "ledger/0/0", "--host", "one")
    file = network.host / "keys" / "ledger-0-0.url"
    file.write_text(url + "\r\n", encoding="utf-8" if CONTROL else "utf-8-sig")
    network.cli("nodes", "start", "ledger/0/0", "--host", "one", check=False)
    time.sleep(4)

    for log in [*(network.host / "logs").iterdir(), network.dir.with_suffix(".log")]:
        if lines := [it for it in log.read_text().splitlines() if PASSWORD in it]:
            mode = log.stat().st_mode & 0o777
            raise Bug(
                f"{log.name} (mode {mode:o}) has the password {len(lines)} times: {lines[0]!a}"
            )


main(check)
