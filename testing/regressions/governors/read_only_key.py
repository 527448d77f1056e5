# test: a_leaver_erases_a_key_that_is_read_only
#   bug: governors-42
"""governors-42: a leaver whose vote key is read-only (mode 0400) never erases it, and fails at every start.

Under root, the validator runs as the user 65534, as the systemd unit runs it as its own. --control: the key keeps mode 0600.
It belongs in testing/regressions/governors."""
from ops import BIN, CONTROL, main, need, os, say, shutil, subprocess, until


def play(net):
    net.start()
    net.run("committee", "candidate", "validator/4")
    net.run("nodes", "stop", "validator/0")
    user, key = 65534 if os.getuid() == 0 else None, net.vote_key(0)
    if user:
        net.chown(user)
    if not CONTROL:
        key.chmod(0o400)
    program = shutil.copy(BIN, net.root) if user else BIN  # that user may not reach the build folder
    log = open(net.root / "leaver.log", "w")
    leaver = subprocess.Popen([program, "validator", "--config", net.host / "validator-0.toml"], user=user, stdout=log, stderr=log)
    net.children.append(leaver)
    need(until(lambda: "the validator is up" in (net.root / "leaver.log").read_text()), "the leaver did not start")
    net.change("--remove", "validator/0", "--add", "validator-4.member")
    need(net.settled(), "the handover")
    need(until(lambda: not key.exists() or leaver.poll() is not None), "the leaver neither retired nor ended")
    say((net.root / "leaver.log").read_text().splitlines()[-1])
    return ["a leaver whose key is read-only ended, and its vote key is still on the disk"] * key.exists()


main(play)
