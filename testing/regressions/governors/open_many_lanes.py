# test: one_order_opens_many_lanes_of_either_kind_of_ledger
"""Governors open two paused lanes with one order, which they pass on as a file."""

from ops import main, need


def play(net):
    net.start("--kinds", "reference,postgres", "--replicas", 1, ledgers=3)
    for ledger, name in enumerate(net.names[:2]):
        others = [it for it in range(3) if it != ledger]
        for source in others:
            net.run("limits", "pause", f"{source}/{ledger}", *net.governors(ledger))
        for wrong in (["--from", name], ["--from-all", "--cap", "EUR"], ["--from", "nowhere"]):
            if net.show("limits", "open", name, *wrong, *net.governors(ledger)).returncode == 0:
                yield f"{wrong} was accepted"
        file, first, second = f"{name}.order", net.key(ledger, 0), net.key(ledger, 1)
        flags = ["--from-all", "--cap", "EUR=500", "USD=7", "--order", file]
        need(net.json("limits", "open", name, *flags, "--key", first)["signed"] == 1, "the order")
        if not net.json("limits", "approve", file, "--key", second)["in_effect"]:
            yield f"{name} did not execute the order"
        for source in others:
            caps = [net.limits(source, ledger, it)["cap"] for it in ("EUR", "USD")]
            if caps != ["500.00", "7.00"]:
                yield f"the caps of lane {source}/{ledger} are {caps}"
        if not net.pays("new-york", name, 120):
            yield f"the lane into {name} is still paused"
        net.run("limits", "pause", f"2/{ledger}", *net.governors(ledger))
        again = net.json("limits", "approve", file, "--key", second)
        if again["in_effect"] or not net.limits(2, ledger)["paused"]:
            yield "a repeated order undid a later one, or claims to be in effect"


main(lambda net: list(play(net)))
