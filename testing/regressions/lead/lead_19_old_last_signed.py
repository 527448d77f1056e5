# test: an_old_last_signed_makes_no_second_history
"""With an old `last_signed`, an agent signs two histories that both verify.

The validators are down while the first is signed. Needs `pg_config` or TIDEWATER_POSTGRES_BIN.

--control: only the database is restored."""

import re
import shutil

from common import CONTROL, Server, database_ledger, main, need, until


def play(net):
    server = Server(net, "primary")
    net.start(tables=database_ledger(server.url("relay"), single_copy=True))
    need(server.pays("before"), "the first payment")
    last_signed = (
        net.host
        / re.search(r'(?m)^last_signed = "(.*)"', (net.host / "ledger-0-0.toml").read_text())[1]
    )
    net.run("nodes", "stop", "validator/0..3")
    shutil.copy(last_signed, net.root / "old")
    server.back_up()

    def proved(key, amount):
        def numbered():
            return server.pay(key, amount) and server.sql(
                f"select sequence from tidewater.sends where key = '{key}'"
            )

        if not (number := until(numbered, 20)):
            return None

        def prove():
            return (
                net.run(
                    "proof", f"london/frankfurt/{number}", "-o", f"{key}.proof", check=False
                ).returncode
                == 0
            )

        need(
            until(prove) and f"{amount}.00 USD" in net.show("verify", f"{key}.proof").text,
            "a proof",
        )
        return number

    first = need(proved("first", 100), "a payment without validators")
    net.run("nodes", "stop", "ledger/0/0")
    server.restore()
    CONTROL or shutil.move(net.root / "old", last_signed)
    net.run("nodes", "start", "validator/0..3")
    net.run("nodes", "start", "ledger/0/0")
    if proved("second", 200) == first:
        return [f"two proofs of london/frankfurt/{first} verify: one of 100 USD, and one of 200"]
    log = net.log("ledger-0-0")
    return need("refuses to sign" in log or "store-is-current" in log, log[-1500:]) and []


main(play)
