# test: an_archive_follows_a_peers_fork_refuses_its_own_and_proves_payments_under_retired_keys
"""Frankfurt forks and uses a number again. Then both ledgers replace their replicas' keys."""

from fixture import Disks, Network, expect, main, until, within
from receiver import Receiver
from statements import await_outcome, proven, statement

TWICE = "applied on both branches"


def pay(net, source, destination, reference):
    message = net.pay(f"{source}/1", f"{destination}/1", 5, "--reference", reference, "--wait")
    await_outcome(net, "london", reference, "delivered")
    return message


def revise_keys(net):
    for ledger in (0, 1):
        key = net.json("keys", "new", net.host / f"keys/ledger-{ledger}-0.identity.key.next")
        file, change = f"{ledger}.revision", f"0={key['public_key']}"
        net.run("keys", "propose", file, "--ledger", ledger, "--replica", change)
        net.run("keys", "sign", file, "--key", net.key(ledger, 0), "--key", net.key(ledger, 1))
    net.run("committee", "propose", "next.toml", "--revision", "0.revision", "1.revision")
    keys = sorted(net.host.glob("keys/validator-*.vote.key"))
    net.run("committee", "approve", "next.toml", *(it for key in keys for it in ("--key", key)))
    for ledger in (0, 1):
        net.run("keys", "submit", f"{ledger}.revision")


def references(net, ledger):
    found = statement(net, ledger)["items"]
    transfers = [it["body"] for it in found if it["body"]["kind"] == "transfer"]
    return [bytes.fromhex(it["data"]).decode() for it in transfers]


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1, recovery_delay=0)
    receiver, frankfurt = Receiver(net), Disks(net.root, 1)
    first = pay(net, "london", "frankfurt", "first")
    frankfurt.snapshot()
    abandoned = pay(net, "frankfurt", "london", "abandoned")
    await_outcome(net, "frankfurt", "abandoned", "delivered")
    twice = pay(net, "london", "frankfurt", TWICE)
    until("its credit's event", lambda: TWICE in receiver.booked())
    before = proven(net, twice)["applied_ms"]
    frankfurt.fork()
    frankfurt.be_adopted(0)
    again = pay(net, "frankfurt", "london", "again")
    expect(within(120, lambda: "has abandoned" in net.log("archive/1")), "the fork went unnoticed")
    expect(not references(net, "frankfurt"), "an abandoned branch is still served")
    expect(receiver.told("credit.withdrawn") == [TWICE], f"it was told {receiver.events}")
    expect(receiver.booked() == ["first"], f"the receiver has booked {receiver.booked()}")
    net.stop("archive/1")
    net.data("archive/1").rename(net.root / "aside")

    revise_keys(net)
    last = pay(net, "london", "frankfurt", "last")
    net.start("archive/1")
    until("the new archive", lambda: "last" in references(net, "frankfurt"))
    lists = [references(net, it) for it in ("london", "frankfurt")]
    both = {"first", TWICE, "again", "last"}
    wanted = [sorted([*both, "abandoned"]), sorted(both)]
    expect([sorted(it) for it in lists] == wanted, f"the statements have {lists}")
    until("the last credit", lambda: "last" in receiver.booked())
    expect(receiver.booked() == ["first", TWICE, "last"], f"it has booked {receiver.booked()}")
    events = {it[2:] for it in receiver.events if it[:2] == ("credit", TWICE)}
    expect(len(events) == 2, f"each branch must have its event: {events}")
    expect(len({it for it, _ in events}) == 1, f"a receiver would book it twice: {events}")

    def expect_proof(message, reference):
        shown = proven(net, message)
        found = shown["outcome"], bytes.fromhex(shown["contents"]["body"]["data"]).decode()
        expect(found == ("delivered", reference), f"{message} is proved as {shown}")
        expect(shown["rests_on_retired_key"] == (message != last), f"the keys are wrong: {shown}")

    def expect_no_old_receipt():
        """A reopened number's old receipt must not pass for that of its present message."""
        said = net.run("proof", abandoned, "--out", "reopened.proof", check=False)
        shown = said.code == 0 and net.run("verify", "reopened.proof", check=False).text
        expect("abandoned" not in str(shown), f"{abandoned} is proved as: {shown}")

    net.stop("ledger/1/0", "archive/1")
    expect_proof(again, "again")
    net.start("ledger/1/0", "archive/1")
    await_outcome(net, "frankfurt", "again", "delivered")
    net.stop("ledger/0..1/0")
    # With both ledgers down, only the source's archive can show that a payment is no forgery.
    expect_proof(again, "again")
    expect_no_old_receipt()
    net.stop("archive/1")
    said = net.run("proof", again, "--out", "unchecked.proof", check=False)
    expect(said.code != 0, f"the destination's archive alone is believed: {said.text}")
    expect_proof(first, "first")
    expect_proof(last, "last")
    expect(proven(net, twice)["applied_ms"] > before, "an abandoned branch's receipt is served")
    expect_no_old_receipt()


main(check)
