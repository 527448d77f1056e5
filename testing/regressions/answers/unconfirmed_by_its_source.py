# test: status_calls_a_message_unconfirmed_while_its_source_is_silent
"""While london is down, only the validators say that it sent what frankfurt has applied."""

from fixture import Network, expect, main, until, within


def check():
    net = Network.local(replicas=1)
    message = net.pay("london/1", "frankfurt/2", 5, "--wait")

    def confirmed():
        return net.json("status", message, check=False).get("confirmed_by_source")

    expect(within(120, confirmed), "a message that its source shows is not confirmed")
    net.stop("ledger/0/0")
    until("its receipt", lambda: net.json("status", message, check=False).get("receipt"))
    expect(within(120, lambda: confirmed() is False), "a silent source has confirmed its message")
    said = within(120, lambda: "unconfirmed by its" in net.run("status", message, check=False).text)
    expect(said, "`status` does not say that it is unconfirmed")


main(check)
