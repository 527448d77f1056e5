# test: an_adoption_that_skips_a_restore_passes_over_no_payment
#   bug: governors-69
"""london is restored, and has a second recovery before frankfurt has adopted the first. frankfurt has pruned its blocks meanwhile.
The adoption passes over the payments that london made between the two, and london learns that they were delivered.

--control: frankfurt adopts the first recovery before the second begins. `unpruned`: it prunes nothing. Needs pynacl."""

from ops import CONTROL, main, need, say, sys, time, until
from runbook_restore import outlive_the_retention


def play(net):
    start(net)
    pay = lambda who, amount, *flags: net.json("send", "transfer", "--from", f"london/{who}", "--to", f"frankfurt/{who}", "--amount", amount, *flags)
    books = lambda: sum(net.money(f"{ledger}/{who}") for ledger in ("london", "frankfurt") for who in (1, 2))
    opening = books()
    net.backup(0, "backup")
    for _ in range(20):
        pay(1, 1, "--wait")
    time.sleep(4)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "first.toml"), net.order("first.toml", 0), net.reconcile("first.toml", 0)
    net.adopt("first.toml", 2, "london")
    sent = pay(2, 500)
    say("accepted:", sent)
    "unpruned" in sys.argv or need(outlive_the_retention(net, 1, 2), "frankfurt did not prune")
    CONTROL and net.adopt("first.toml", 1, "london")

    net.run("recovery", "propose", "second.toml"), net.order("second.toml", 0)
    need(until(lambda: "has begun era 2" in net.order("second.toml", 0).stdout, 30), "the second recovery")
    net.adopt("second.toml", 1, "london", run=net.show), net.adopt("second.toml", 2, "london")
    need(net.pays("london", "frankfurt") and net.pays("frankfurt", "london"), "the lanes")
    time.sleep(3)
    net.show("positions"), net.show("health"), net.show("limits", "claims", "frankfurt/london")
    name = sent["message"]
    net.show("status", name)

    return [f"a final payment was never applied or refunded: {opening - books()} is missing"] * (books() != opening)


def start(net):
    (net.root / "topology.toml").write_text(
        "single_copy = true\n"
        f"accounts = 300\nkeep_bytes = 0\nretention_s = 5\n[parameters]\ncheckpoint_ms = 100\nsnapshot_ms = 1000\nrecovery_delay_ms = 1000\n[parameters.limits]\nbytes_per_s = {64 << 20}\n"
        "[[host]]\nname = 'local'\naddress = '127.0.0.1'\nfirst_port = 3000\nnodes = ['ledger/0..2/0..3', 'validator/0..3', 'relayer/0']\n")
    net.run("init", "topology.toml")
    need(net.up(), "up")


main(play)
