# test: an_adoption_that_skips_a_pruned_restore_names_the_payments_that_are_gone
#   bug: governors-69
# test: a_backup_with_unconfirmed_payments_can_skip_a_pruned_restore
#   arguments: --unconfirmed
#   bug: adopt-too-old
"""london is restored, pays frankfurt, prunes that lane, and has a second recovery.

frankfurt is then restored from before it had adopted the first. Its adoption of the second must
resume where london's backup ended, so that the payment is named as gone and is not passed over.
With `--unconfirmed`, frankfurt's backup has a payment that london had yet to confirm.
"""

import os
import subprocess
import sys

from ops import main, need, until
from runbook_restore import outlive_the_retention

LANE = "london/frankfurt"
CLOCK = b"""#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 25 * 3600;
    return result;
}"""


def let_a_day_pass(net):
    """A ledger prunes nothing for a day after its own recovery."""
    library = net.root / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=CLOCK, check=True)
    net.down()
    os.environ["LD_PRELOAD"] = str(library)
    need(net.up(), "up")


def restore(net, ledger, plan):
    net.restore(ledger, f"backup-{ledger}")
    need(
        until(lambda: "backup" in net.run("health", check=False).stdout, 60),
        "`health` did not report the restore",
    )
    net.run("recovery", "propose", plan)
    net.order(plan, ledger)
    net.reconcile(plan, ledger)


def play(net):
    def pay(amount):
        flags = ["--from", "london/1", "--to", "frankfurt/1", "--amount", amount, "--wait"]
        return net.json("send", "transfer", *flags)

    def lane(field):
        return net.json("health", "--lane", LANE, check=False).get(field)

    def stop_before_a_confirmation():
        net.run("nodes", "start", "relayer/0", check=False)
        pay(1)
        net.run("nodes", "stop", "relayer/0")
        return not until(lambda: lane("confirmed") == lane("sent"), 2)

    net.start("snapshot_ms = 1000", "recovery_delay_ms = 1000", retention=2)
    net.backup(0, "backup-0")
    for _ in range(20):
        pay(1)
    need(until(lambda: lane("confirmed") == 20, 60), "the confirmation")
    if is_unconfirmed := "--unconfirmed" in sys.argv:
        need(until(stop_before_a_confirmation, 120), "an unconfirmed payment")
    net.backup(1, "backup-1")
    if is_unconfirmed:
        net.run("nodes", "start", "relayer/0")
    restore(net, 0, "first.toml")
    net.adopt("first.toml", 1, "london")
    let_a_day_pass(net)
    pay(500)

    # A lane is pruned in segments of 32 MiB.
    (net.root / "text").write_bytes(b"x" * 1_000_000)
    for sender in range(10, 46):
        flags = ["--from", f"london/{sender}", "--to", "frankfurt/98", "--file", "text"]
        need(
            until(
                lambda flags=flags: net.run("send", "notice", *flags, check=False).returncode == 0,
                60,
            ),
            "a notice",
        )
    # These small notices complete the page of the large ones, and begin the next segment.
    outlive_the_retention(net, 0, 1, first_nonce=2**52 + 2**40)
    # A replica prunes only the messages that were confirmed before its older snapshot.
    sent = need(until(lambda: lane("sent"), 60), "the lane's size")
    need(until(lambda: (lane("confirmed") or 0) >= sent, 120), "the notices' confirmation")
    outlive_the_retention(net, 0, 1, first_nonce=2**52 + 2**40 + 200)
    need(until(lambda: lane("oldest"), 120), "london did not prune")

    net.run("recovery", "propose", "second.toml")
    need(
        until(lambda: "has begun era 2" in net.order("second.toml", 0).stdout, 60),
        "the second recovery",
    )
    # A relayer keeps recent messages and adoptions.
    net.run("nodes", "stop", "relayer/0")
    restore(net, 1, "third.toml")
    net.adopt("third.toml", 1, "london", run=net.show)
    net.run("nodes", "start", "relayer/0")
    said = net.adopt("third.toml", 0, "frankfurt", run=net.show).stdout
    return ["the payments since london's restore are not named as gone"] * (
        "messages 0 through" not in said
    )


main(play)
