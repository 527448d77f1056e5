# test: reset_all_in_a_trigger_stops_no_ledger_that_rejects_payments
#   bug: uclient-3
"""An owner's trigger that runs `RESET ALL` and rejects some payments by `RAISE` stops its ledger.

The connector's answers about RAISE statements are in the setting `tidewater.raises`. The search in
one pass keeps the calls that pass, and with them the RESET. A rejection then reaches the connector,
which takes its class 42 for a wrong configuration, so the agent exits after each start.

--control resets only the setting that it changed.
"""

from common import CONTROL, Bug, Network, Server, main, within
from genesis_account import genesis_account
from tidewater import Client, Order, reported_genesis
from tidewater.transaction import Send


def check(folder):
    server = Server(folder / "primary")
    server.set_up_ledger()
    server.sql(f"""
        create function ledger_private.screen() returns trigger language plpgsql as $$ begin
            if new.credit = 'bob' then
                raise insufficient_privilege using message = 'the account is frozen';
            end if;
            set work_mem = '8MB';
            reset {"work_mem" if CONTROL else "all"};
            return new;
        end $$;
        create trigger screen before insert on ledger_private.entries
            for each row execute function ledger_private.screen()""")
    network = Network.with_database(folder / "net", server.url("relay"), single_copy=True)
    server.pay_and_wait("before")

    client = Client(network.url, reported_genesis(network.url))
    payer = genesis_account(network, 1, 5)
    value = client.units.transfer("1.00", "USD", "")
    client.execute(payer, Send(tuple(Order(0, to, None, value) for to in [b"alice", b"bob"] * 5)))
    counts = "select count(*), count(refusal) from tidewater.received"
    if not within(90, lambda: server.sql(counts) == "10|5"):
        server.pay("after")
        within(10, lambda: server.status("after") == "delivered")
        for log in network.host.rglob("*ledger-0*.log"):
            print(*log.read_text().splitlines()[-3:], sep="\n")
        raise Bug(
            f"the ledger stands: of ten payments it has received|refused {server.sql(counts)} "
            f"after 100 s, and its own next payment is {server.status('after')}"
        )


main(check)
