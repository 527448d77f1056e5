# test: a_load_starts_on_a_network_with_64_assets
#   bug: lead-14
"""With 64 assets and 4,096 accounts on a ledger, a page of `Balances` is too long for the client,
so `up --load` fails after two minutes.

--control: there are 63 assets.
"""

import shlex

from common import CONTROL, main, need, say, stop, until


def play(net):
    net.up(
        *shlex.split(
            "--ledgers 2 --replicas 1 --validators 4 --relayers 1 --accounts 8192 --checkpoint-ms "
            "200"
        )
    )

    def count():
        return len(net.json("balance", "london/1")["balances"])

    wanted = 63 if CONTROL else 64
    flags = [
        it for index in range(count(), wanted) for it in ("--add-asset", f"BOND{index}:london:2")
    ]
    net.run("committee", "propose", "next.toml", *flags)
    net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
    need(until(lambda: count() == wanted), "the assets did not join")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    stop(net.process)

    up = net.spawn("up", "--http", "127.0.0.1:0", "--load", 20, name="load")

    def is_loaded():
        return net.run("proof", "london/frankfurt/20", check=False).returncode == 0

    until(lambda: up.poll() is not None or is_loaded(), 150)
    if up.poll() is None and is_loaded():
        return []
    say(
        f"exit {up.poll()}:",
        (net.root / "load.out").read_text()[-500:],
        (net.root / "load.err").read_text()[-800:],
    )
    return ["the load does not start"]


main(play)
