# test: restore_does_not_vouch_for_a_mirror_once_the_keys_have_been_restored
#   bug: restore-trusted-a-mirror-that-was-given-up
# test: a_replica_does_not_sign_from_a_mirror_that_was_given_up
#   arguments: --start
#   fails with: BUG: it signs without a confirmed block
#   bug: restore-trusted-a-mirror-that-was-given-up
"""A replica goes on without its mirror. Its host is then lost, and its earlier settings return.

The validators are down for its last payment, so nobody holds a later header than the mirror.
"""

import shutil
import sys

from fixture import Network, expect, folder, main, until

NODE = "ledger/0/0"


def check():
    net, mirror = Network.local(replicas=1), folder()
    config = net.config(NODE)
    plain = config.read_text()
    mirrored = f'mirror = "{mirror}"\n{plain}'
    net.stop(NODE)
    config.write_text(mirrored)
    net.start(NODE)
    net.await_ready(NODE)
    net.pay("london/1", "frankfurt/2", 5, "--wait")
    until("the mirror's seal", lambda: list(mirror.rglob("seal")))
    net.stop(NODE)
    config.write_text(f"skip_validator_checks = true\n{plain}")
    net.stop("validator/0..3")
    net.start(NODE)
    net.await_ready(NODE)
    net.pay("london/1", "frankfurt/2", 7)

    net.stop(NODE)
    shutil.rmtree(net.data(NODE))
    for pattern in "*-folder", "*.votes-mark":
        for file in net.host.glob(f"keys/ledger-0-0{pattern}"):
            file.unlink()
    config.write_text(mirrored)
    (restored,) = net.json("restore", "--ledger", "london")["ledgers"]
    expect(not restored["nothing_lost"], "`restore` says that nothing is lost")
    if "--start" in sys.argv:
        net.start("validator/0..3", NODE)
        refusal = "ledger_blocks_lost 1"
        until("a verdict", lambda: net.is_ready(NODE) or refusal in (net.monitor(NODE) or ""))
        expect(not net.is_ready(NODE), "it signs without a confirmed block")


main(check)
