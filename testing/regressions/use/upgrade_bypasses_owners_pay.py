# soak: upgrade::opens_no_way_to_pay_that_the_owner_had_closed
"""The upgrade from 5a7d5a61 must give applications no way to pay that the owner had closed.

Needs TIDEWATER_OLD_BIN. By default the owner has replaced the example's `ledger.pay` with one of
that name which takes an approval code.

--renamed: the owner's checked function is `ledger.checked_pay`, as the upgrade's own error advises.
--position: the owner's function passes `batch` by position, so the upgrade must name it.
--control: the owner keeps the example's `pay`, and revokes it.
"""

import os
import sys

import common
from common import CONTROL, Bug, Network, Server, main, stop, until

NEW = common.BIN
POSITION = "--position" in sys.argv
NAME = "checked_pay" if CONTROL or POSITION or "--renamed" in sys.argv else "pay"


def check(folder):
    common.BIN = os.environ["TIDEWATER_OLD_BIN"]
    server = Server(folder / "primary")
    server.set_up_ledger()
    network = Network.with_database(folder / "net", server.url("relay"), single_copy=True)
    server.pay_and_wait("before")
    if CONTROL or POSITION:
        server.sql("revoke all on function ledger.pay from tidewater_app")
    else:
        server.sql("drop function ledger.notify, ledger.pay")
    server.sql(f"""
        create function ledger.{NAME}(key text, amount numeric, approval text) returns bigint
        language plpgsql security definer set search_path = pg_catalog as $$ begin
            if amount > 100 and approval is distinct from 'approved' then
                raise 'needs an approval';
            end if;
            return tidewater.pay(key, 'alice', 'frankfurt', '1', 'USD',
                                 amount{", '', null, true" * POSITION});
        end $$;
        revoke all on function ledger.{NAME} from public;
        grant execute on function ledger.{NAME} to shop""")
    terms = "'alice', 'frankfurt', '1', 'USD', 300"
    many = f"'ledger.pay_many', {terms}"
    ways = {
        "ledger.pay": f"select ledger.pay('ledger.pay', {terms})",
        "ledger.pay_many": f"select ledger.pay_many(array[tidewater.request({many})])",
        "own": f"select ledger.{NAME}('own', 300, null)",
    }

    def open_ways():
        return [name for name, it in ways.items() if server.try_sql(it, "shop").returncode == 0]

    assert not open_ways()
    server.sql(f"select ledger.{NAME}('small', 1, null)", "shop")
    stop(network.up)
    common.BIN = NEW
    network.cli("upgrade", "--host", "one", check=not POSITION)
    done = server.install("--checked", check=not POSITION)
    if "would break ledger.checked_pay" in done.stderr:
        return
    network.start()
    if (own := server.try_sql(f"select ledger.{NAME}('later', 1, null)", "shop")).returncode:
        raise Bug(f"after the upgrade the owner's function fails: {own.stderr.splitlines()[0]}")
    if found := open_ways():
        until("delivery", lambda: all(server.status(it) == "delivered" for it in found))
        raise Bug(
            f"after the upgrade an application paid 300 USD without approval, through {found}"
        )


main(check)
