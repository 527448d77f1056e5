# test: an_order_is_not_taken_for_an_earlier_equal_one
#   bug: governors-30
"""An order file that nobody has handed in is not reported as executed because an earlier order said the same."""
from ops import CONTROL, main, need, say, sys


def play(net):
    net.start(*["--kinds", "postgres"] * ("postgres" in sys.argv))
    # One governor starts a pause. Two others, who do not know of the file, pause the lane and later resume it.
    net.show("limits", "pause", "frankfurt/london", "--key", net.key(0, 0), "--order", "pause.order")
    if not CONTROL:
        net.show("limits", "pause", "frankfurt/london", *net.governors(0))
        net.show("limits", "resume", "frankfurt/london", *net.governors(0))
    net.show("limits", "show", "pause.order")
    done = net.show("limits", "approve", "pause.order", "--key", net.key(0, 1), "--json")
    paused = net.limits(1, 0)["paused"]
    say("paused:", paused)
    return ["a pause that had never been handed in was reported as executed and in effect, and the lane delivers"] * (
        done.returncode == 0 and not paused and net.pays("frankfurt", "london"))


main(play)
