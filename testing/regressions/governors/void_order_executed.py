# test: an_order_that_is_called_void_is_never_executed
#   bug: governors-31
"""An order that is called invalid, "so it has had no effect and never will", is never executed."""
from ops import CONTROL, main, need, say, sys


def play(net):
    net.start(*["--kinds", "postgres"] * ("postgres" in sys.argv))
    net.show("limits", "set", "frankfurt/london", "--cap", 777, "--key", net.key(0, 0), "--order", "cap.order")
    file = net.root / "cap.order"
    if not CONTROL:  # The first signature is damaged on its way, or its governor made it so.
        file.write_bytes(file.read_bytes()[:-40] + bytes(it ^ 1 for it in file.read_bytes()[-40:-39]) + file.read_bytes()[-39:])
    said = net.show("limits", "approve", file, "--key", net.key(0, 1)).stderr
    net.show("limits", "approve", file, "--key", net.key(0, 0))
    return ["an order was called invalid, \"and never will\" have an effect, and the same file was then executed"] * (
        "never will" in said and net.limits(1, 0)["cap"] == "777.00")


main(play)
