# test: as_root::a_validator_reads_what_root_wrote_under_a_strict_umask
#   bug: governors-43
"""governors-43: `recovery trust` and `committee approve`, typed as root with a umask of 027, write files that a validator of another user cannot read.

The first ends the validator at every start, and the second's proposal is thrown away. It needs root. --control: the umask is 022.
It belongs in testing/regressions/governors."""
from ops import BIN, CONTROL, main, need, os, say, shutil, subprocess, time, until

USER = 65534


def play(net):
    need(os.getuid() == 0, "this needs root")
    net.start()
    net.run("committee", "candidate", "validator/4")
    need(until(lambda: net.vote_key(4).with_name("validator-4.vote.key.proposals").exists()), "the candidate did not start")
    net.run("nodes", "stop", "validator/3")
    net.chown(USER, USER)
    log = net.root / "validator.log"
    command = [shutil.copy(BIN, net.root), "validator", "--config", net.host / "validator-3.toml"]
    validator = subprocess.Popen(command, user=USER, group=USER, extra_groups=[], stdout=subprocess.DEVNULL, stderr=open(log, "w"))
    net.children.append(validator)
    need(until(lambda: "the validator is up" in log.read_text()), "the validator did not start")

    net.run("committee", "propose", "next.toml", "--remove", "validator/0", "--add", "validator-4.member")
    net.run("committee", "approve", "next.toml", "--key", net.vote_key(1), net.vote_key(2))
    os.umask(0o022 if CONTROL else 0o027)
    approved = net.show("committee", "approve", "next.toml", "--key", net.vote_key(3), "--timeout", 20)
    bugs = ["the validator threw away the proposal that root had approved"] * (approved.returncode != 0 and "discarded a proposal" in log.read_text())

    need(approved.returncode != 0 or net.settled(), "the handover")
    net.run("committee", "candidate", "validator/5")
    net.run("recovery", "propose", "plan.toml", "--remove", "validator/1", "--add", "validator-5.member")
    trusted = net.show("recovery", "trust", "plan.toml", "--key", net.vote_key(3))
    time.sleep(5)
    say(*log.read_text().splitlines()[-2:])
    return bugs + ["`recovery trust` reported success, and ended the validator"] * (trusted.returncode == 0 and validator.poll() is not None)


main(play)
