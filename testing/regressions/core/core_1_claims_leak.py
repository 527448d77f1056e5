# test: unsigned_orders_show_a_stranger_no_total_of_claims
"""core-1: a caller without any key reads a private ledger's claims, from its answers to unsigned
limit orders.

--control: the caller only uses the `Limits` call, which is refused.
"""

from decimal import Decimal

from common import CONTROL, Grpc, field, main, need, say, until

CLAIMS = ["1234.56", "77.01"]


def u(width, n):
    return n.to_bytes(width, "big")


def play(net):
    net.init()
    net.start_all()
    # Two refunds become claims, as docs/operating/limits.md describes.
    net.run(
        "send",
        "transfer",
        "--from",
        "frankfurt/0",
        "--to",
        "london/0",
        "--amount",
        "100000",
        "--wait",
    )
    net.run("limits", "set", "frankfurt/london", "--asset", "EUR", "--cap", "0", *net.governors(0))
    stranger = Grpc(net.config("ledger-0-0")["listen"])

    def suspense():
        return next(
            Decimal(it["assets"][0]["suspense"])
            for it in net.json("limits")["lanes"]
            if it["destination"] == 0
        )

    def answer(number, change):
        """London's words on an order for the lane frankfurt/london that nobody has signed."""
        order = b"\x08" + u(2, 1) + u(2, 0) + u(8, number) + change + u(4, 0)
        return (
            stranger.call("Relay/Submit", field(1, 1) + field(2, order)).get(3, [b""])[0].decode()
        )

    def read_total():
        # A `Pause` with the next number fails only for its signatures.
        number, unsigned = next(
            (it, words) for it in range(20) if "sign" in (words := answer(it, b"\x01"))
        )

        def pay_out(amount):
            return answer(number, b"\x03" + u(4, 0) + b"\x010" + u(16, amount))

        low, high = 0, 1 << 40
        while low < high:
            middle = (low + high + 1) // 2
            low, high = (middle, high) if pay_out(middle) == unsigned else (low, middle - 1)
        say(f"  {low}: {pay_out(low)}\n          {low + 1}: {pay_out(low + 1)}")
        return Decimal(low) / 100

    learnt, total = [], 0
    for account, amount in enumerate(CLAIMS, 1):
        net.run(
            "send",
            "transfer",
            "--from",
            f"london/{account}",
            "--to",
            "frankfurt/nobody",
            "--amount",
            amount,
        )
        total += Decimal(amount)
        need(until(lambda total=total: suspense() == total), "the refund was not suspended")
        need(stranger.call("Relay/Status"), "the stranger cannot call")
        if stranger.call("Relay/Limits", field(1, 1)) or stranger.call("Relay/Limits"):
            return ["`Limits` answered a caller without a key"]
        if not CONTROL:
            learnt.append(read_total() - sum(learnt))
    say("the stranger has learnt:", list(map(str, learnt)))
    return [
        f"a caller without a key read the amounts of london's claims: {' and '.join(CLAIMS)} EUR"
    ] * (learnt == list(map(Decimal, CLAIMS)))


main(play)
