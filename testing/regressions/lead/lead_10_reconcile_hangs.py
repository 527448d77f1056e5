"""`recovery reconcile --timeout 5` waits without end, and in silence, if the peer stops while its
blocks are read.

The governor reads half a minute of history over a slow link.

--control: the peer stops before the command starts.
"""

import time

from common import CONTROL, Link, main, need, say, until


def play(net):
    net.start(checkpoint_ms=20)
    time.sleep(30)
    net.run("backup", "monday")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.lose_and_restore(0, "monday")
    net.order(0, "plan.toml")

    link = Link(net, "governor", rate=50_000)

    def reconcile(governor):
        return [
            "recovery",
            "reconcile",
            "plan.toml",
            "--key",
            net.key(0, governor),
            "--timeout",
            5,
            "--dir",
            link.dir,
        ]

    need("1 of the 2 signatures" in net.run(*reconcile(0)).text, "the first governor's run")
    whole, link.received = link.received, 0
    say(f"one run reads {whole} bytes")
    CONTROL and net.run("nodes", "stop", net.nodes(1))
    command = net.spawn(*reconcile(1), name="reconcile")
    if not CONTROL:
        need(
            until(lambda: link.received > 0.85 * whole, 30),
            f"the command read only {link.received} bytes",
        )
        link.is_cut = True  # What the peer had not yet sent is lost with it.
        net.run("nodes", "stop", net.nodes(1))
        time.sleep(0.5)
        link.is_cut = False
    say("frankfurt is stopped")
    has_ended = until(lambda: command.poll() is not None, 90)
    say(
        f"exit {command.poll()}, output:",
        [(net.root / f"reconcile.{it}").read_text() for it in ("out", "err")],
    )
    return ["`reconcile --timeout 5` still runs 90 s after the peer stopped"] * (not has_ended)


main(play)
