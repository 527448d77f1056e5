# test: an_erased_key_never_returns
#   bug: power-6
"""power-6. The sync of a leaver's erased vote key fails once. It restarts, reads the zeros from the kernel's cache and takes its key for erased,
but the disk still has the secret. Its operator stops it for good, and after a reboot the key can be read. CONTROL=1 fails nothing."""

import errno
from lab import *

with Lab() as net:
    net.start(*SMALL), net.run("committee", "candidate", "validator/4"), time.sleep(1.5), net.disk.settle()
    secret = (key := net.host / "keys/validator-0.vote.key").read_text()
    if not os.environ.get("CONTROL"): net.disk.rule("sync * */validator-0.vote.key", error=errno.EIO)
    net.run("committee", "propose", "next.toml", "--remove", "validator/0", "--add", "validator-4.member")
    net.spawn("committee", "approve", "next.toml", "--key", *net.host.glob("keys/validator-[0-3].vote.key"), name="approve")
    is_done = lambda: "retired" in net.log("validator-0") or "is up" in net.log("validator-0").partition("Input/output")[2]
    until(is_done) or failed("the leaver did not retire: " + net.log("validator-0")[-600:])
    time.sleep(5), net.down()
    if read(key) == secret: failed("the key was not erased")
    print("Before the reboot the key file is", "zeroed" if key.exists() else "gone")
    net.power_cut(keep=1)
    verdict(["the leaver took its vote key for erased, and after an orderly reboot the key file holds the secret"] * (read(key) == secret))
