# test: an_archive_follows_a_peers_fork_refuses_its_own_and_proves_payments_under_retired_keys
"""Frankfurt forks and uses a number again. Then both ledgers replace their replicas' keys."""

from fixture import Disks, Network, expect, main, until, within
from statements import await_outcome, proven, statement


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
    frankfurt = Disks(net.root, 1)
    first = pay(net, "london", "frankfurt", "first")
    frankfurt.snapshot()
    abandoned = pay(net, "frankfurt", "london", "abandoned")
    await_outcome(net, "frankfurt", "abandoned", "delivered")
    twice = pay(net, "london", "frankfurt", "applied on both branches")
    before = proven(net, twice)["applied_ms"]
    frankfurt.fork()
    frankfurt.be_adopted(0)
    again = pay(net, "frankfurt", "london", "again")
    expect(within(120, lambda: "has abandoned" in net.log("archive/1")), "the fork went unnoticed")
    expect(not references(net, "frankfurt"), "an abandoned branch is still served")
    net.stop("archive/1")
    net.data("archive/1").rename(net.root / "aside")

    revise_keys(net)
    last = pay(net, "london", "frankfurt", "last")
    net.start("archive/1")
    until("the new archive", lambda: "last" in references(net, "frankfurt"))
    lists = [references(net, it) for it in ("london", "frankfurt")]
    both = {"first", "applied on both branches", "again", "last"}
    wanted = [sorted([*both, "abandoned"]), sorted(both)]
    expect([sorted(it) for it in lists] == wanted, f"the statements have {lists}")

    net.stop("ledger/0..1/0", "archive/1")
    for message, reference in (first, "first"), (again, "again"), (last, "last"):
        shown = proven(net, message)
        found = shown["outcome"], bytes.fromhex(shown["contents"]["body"]["data"]).decode()
        expect(found == ("delivered", reference), f"{message} is proved as {shown}")
        expect(shown["rests_on_retired_key"] == (message != last), f"the keys are wrong: {shown}")
    expect(proven(net, twice)["applied_ms"] > before, "an abandoned branch's receipt is served")
    # The old receipt of a reopened number must not pass for that of the message which has it now.
    said = net.run("proof", abandoned, "--out", "reopened.proof", check=False)
    shown = said.code == 0 and net.run("verify", "reopened.proof", check=False).text
    expect("abandoned" not in str(shown), f"{abandoned} is proved as: {shown}")


main(check)
