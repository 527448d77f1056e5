# test: an_order_that_is_confirmed_late_is_not_called_in_effect
#   bug: governors-37
"""governors-37: a pause that was confirmed at the terminal after others had paused and resumed the lane is reported as executed and in effect.

--control: nobody else gives an order while the question waits."""
import pty

from ops import BIN, CONTROL, json, main, need, os, say, subprocess


def play(net):
    net.start()
    ours, theirs = pty.openpty()
    child = subprocess.Popen([BIN, "limits", "pause", "frankfurt/london", *map(str, net.governors(0)), "--json"], cwd=net.root, stdin=theirs, stderr=theirs, stdout=subprocess.PIPE)
    net.children.append(child)
    os.close(theirs)
    shown = b""
    while b"[y/N]" not in shown:
        shown += need(os.read(ours, 4096), "no question")
    say(shown.decode())
    if not CONTROL:
        net.show("limits", "pause", "frankfurt/london", *net.governors(0))
        net.show("limits", "resume", "frankfurt/london", *net.governors(0))
    os.write(ours, b"y\n")
    said = json.loads(child.communicate(timeout=70)[0] or "{}")
    paused = net.limits(1, 0)["paused"]
    say("exit", child.returncode, said, "paused:", paused)
    return ["a pause that was confirmed at the terminal had no effect, was reported as executed and in effect, and the lane delivers"] * (
        child.returncode == 0 and said.get("in_effect") is True and not paused and net.pays("frankfurt", "london"))


main(play)
