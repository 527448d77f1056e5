# test: the_room_that_is_shown_is_what_a_payment_finds_at_the_assets_home
"""A bank whose euros are deposits in its own books pays the euro's home, which has locked few."""

from decimal import Decimal

from fixture import Network, expect, main, until

TOPOLOGY = """
single_copy = true
accounts = 2
[parameters]
opening_balance = 100
checkpoint_ms = 200
[[host]]
name = "local"
address = "127.0.0.1"
first_port = 7100
nodes = ["ledger/0..1/0", "database/0", "validator/0..3", "relayer/0"]
[ledger.0]
kind = "postgres"
"""
DEPOSIT = (
    "insert into ledger_private.credits (account, asset, amount, step) values ('0', 'EUR', 1000, 0)"
)


def check():
    net = Network()
    (net.root / "topology.toml").write_text(TOPOLOGY)
    net.run("init", "topology.toml")
    net.up("--host", "local")
    net.await_ready()
    bank = net.database(0)
    bank.sql(DEPOSIT, "ledger_owner")

    def of_limits(limits):
        lanes = [it for it in limits["lanes"] if it["destination"] == 0]
        return lanes and lanes[0]["assets"][0]["reverse_room"]

    def of_positions():
        rows = net.json("positions", check=False).get("positions", [])
        return next((it["room"] for it in rows if it["debtor"] == "london"), None)

    def room():
        readers = [
            of_positions,
            lambda: of_limits(net.json("limits", "show", "london")),
            lambda: of_limits(net.get("/v1/limits?ledger=london")[1]),
        ]
        shown = {until("a room", it) for it in readers}
        expect(len(shown) == 1, f"the rooms differ: {shown}")
        return Decimal(shown.pop())

    def pay(key, amount):
        bank.sql(
            f"select ledger.pay('{key}', '0', 'frankfurt', '0', 'EUR', {amount})", "ledger_app"
        )

    def outcome(key):
        ended = f"select status from tidewater.sends where key = '{key}' and ended_at is not null"
        return str(until("an outcome", lambda: bank.sql(ended, "ledger_app")))

    shown = room()
    expect(0 < shown < 1000, f"the home can release little, and the room is {shown}")
    pay("too much", shown + Decimal("0.01"))
    expect("delivered" not in outcome("too much"), "more than the room was delivered")

    net.stop("relayer/0")
    pay("all", shown)
    until("the send", lambda: net.json("lanes")["lanes"][0]["sent"] == 2)
    expect(room() == 0, "a payment in flight takes no room")
    net.start("relayer/0")
    expect("delivered" in outcome("all"), "the room was not there")
    expect(room() == 0, "room is shown although the home has released everything")


main(check)
