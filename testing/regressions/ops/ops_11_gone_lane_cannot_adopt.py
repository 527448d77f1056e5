# test: heavy::a_pruned_lane_can_adopt_its_sources_recovery
#   bug: ops-11
"""A lane stands for good if its source has pruned what the restored destination lacks, and has had
a recovery since the backup.

`recovery adopt` needs the first message that is gone, and `limits skip` needs the adoption. Needs
pynacl.

--control: london has had no recovery.
"""

from common import CONTROL, FORGETFUL, main, need


def play(net):
    net.start(replicas=(1, 4), **FORGETFUL)
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "monday", "--ledger", "frankfurt")
    net.prune(0, 1, lambda: net.json("health", "--lane", "london/frankfurt").get("oldest"))
    if not CONTROL:
        net.run("backup", "tuesday", "--ledger", "london")
        need(net.pays("london", "frankfurt"), "a payment after london's backup")
        net.lose_and_restore(0, "tuesday")
        net.recover(0, "london.toml", [1])
        need(net.pays("london", "frankfurt", 60), "a payment after london's recovery")

    net.lose_and_restore(1, "monday")
    net.recover(1, "frankfurt.toml", [0])
    for _ in range(1 if CONTROL else 2):
        CONTROL or net.sign(
            "adopt", "london.toml", 1, "--from", "london", "--override", run=net.show
        )
        net.show("limits", "skip", "london/frankfurt", *net.keys(1))
    if net.pays("london", "frankfurt", 30):
        return []
    net.show("health")
    return [
        "frankfurt can neither adopt london's recovery nor skip what is gone, so no payment from "
        "london arrives any more"
    ]


main(play)
