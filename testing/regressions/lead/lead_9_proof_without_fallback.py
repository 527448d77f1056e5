# test: a_recovered_source_proves_an_outcome_while_its_destination_is_down
#   bug: lead-9
"""After its source's fork, `proof` and /proof no longer show an outcome while the destination is
down.

--control: there is no fork.
"""

from common import CONTROL, main, need, until
from fixture import Disks


def play(net):
    net.start(tables="recovery_delay_ms = 0")
    london = Disks(net.root, 0)
    london.snapshot()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    if not CONTROL:
        london.fork()
        london.be_adopted(1)
    message = net.pay("london/2", "frankfurt/2", 5, "--wait")

    def from_source():
        return (
            net.run("proof", message, "--from-source", "-o", "source.proof", check=False).returncode
            == 0
        )

    need(until(from_source), "the source did not learn the outcome")
    net.run("nodes", "stop", net.nodes(1))
    (net.root / "source.proof").unlink()

    def shows_delivery(name):
        return "and delivered" in net.show("verify", f"{name}.proof").text

    need(from_source() and shows_delivery("source"), "the source cannot prove it alone")

    net.show("proof", message, "-o", "command.proof")
    (net.root / "gateway.proof").write_bytes(
        bytes.fromhex(net.ask(f"/v1/messages/{message}/proof")[1]["proof"])
    )
    weak = [it for it in ("command", "gateway") if not shows_delivery(it)]
    return [
        f"the source can prove that {message} was delivered, but the proofs of {weak} show no "
        "outcome"
    ] * bool(weak)


main(play)
