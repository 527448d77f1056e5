# test: health_from_afar_counts_no_validator_that_is_cut_off
#   bug: lead-6
"""From far away, `health` counts a validator that is cut off from the ledgers as keeping up.

One of four validators can dial nobody for a minute of light traffic, but still answers. `health` is
run beside the network, and then over a link with a round trip of 300 ms.

--control: that link has no delay.
"""

import re
import time

from common import CONTROL, Link, main, need, until


def play(net):
    net.init()
    uplink, config = Link(net, "uplink"), net.host / "validator-3.toml"
    config.write_text(
        re.sub(r"(?m)^network = .*", f'network = "{uplink.dir}/network.toml"', config.read_text())
    )
    net.up("--load", 20)
    far = Link(net, "far", round_trip=0 if CONTROL else 0.3)

    def margin(folder):
        return net.json("health", "--dir", folder).get("margin")

    need(until(lambda: margin(net.dir) == 1), "the network is not healthy")
    uplink.is_cut = True
    time.sleep(60)
    need(margin(net.dir) == 0, "the validator is not behind")
    net.show("health")
    net.show("health", "--dir", far.dir)
    margins = [margin(far.dir) for _ in range(3)]
    return [f"the true margin is 0, and three runs of `health` from afar give {margins}"] * (
        1 in margins
    )


main(play)
