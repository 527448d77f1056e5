# test: a_backup_to_a_full_volume_does_not_fall_back_to_a_stale_store
#   bug: tops-3
"""All four replicas are on one host, and one died earlier. The backup's volume is too small for
the live stores, so `backup` copies the dead replica's, says "copied and verified",
blocks_behind 0, exit 0. The full volume is a file-size limit (RLIMIT_FSIZE, as in the project's
tests).

--control: no replica has died, so the backup must fail.
"""

import json
import resource
import signal
import subprocess

from common import BIN, CONTROL, main, say


def play(net):
    net.start(replicas=(4, 1))
    net.pay("london/1", "frankfurt/1", 5, "--wait")
    CONTROL or net.run("nodes", "stop", "ledger/0/3")
    (net.root / "text").write_bytes(b"x" * 1_000_000)
    for _ in range(3):
        net.run("send", "notice", "--from", "london/17", "--to", "frankfurt/17", "--file", "text")
    for _ in range(10):
        height = net.json("send", "transfer", "--to", "frankfurt/1", "--amount", 1, "--wait")[
            "height"
        ]

    def small():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))

    for flags in (["text-backup"], ["json-backup", "--json"]):
        done = subprocess.run(
            [BIN, "backup", "--ledger", "london", *flags],
            cwd=net.root,
            preexec_fn=small,
            capture_output=True,
            text=True,
        )
        say(done.returncode, done.stdout, done.stderr)
    if done.returncode:
        return []
    copied = json.loads(done.stdout)["ledgers"][0]
    return [f"london is past {height}; exit 0 with {copied}"] * (copied["height"] < height)


main(play)
