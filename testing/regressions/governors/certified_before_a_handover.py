# test: a_certified_message_stays_so_although_the_next_committee_has_no_quorum
"""P43: a message waits on a paused lane while the committee changes, and then loses its quorum."""

from ops import main, need, until


def play(net):
    net.start("--replicas", 1)
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    accounts = "--from", "london/1", "--to", "frankfurt/1"
    message = net.json("send", "transfer", *accounts, "--amount", 1, "--timeout", 120)["message"]

    def is_certified():
        return net.json("status", message, check=False).get("stage") == "certified"

    need(until(is_certified, 120), "the certificate")
    net.change("--add-asset", "MILES:london:0")
    need(net.settled(), "the handover")
    net.run("nodes", "stop", "validator/0..1")
    return [] if until(is_certified, 60) else [net.show("status", message).stdout]


main(play)
