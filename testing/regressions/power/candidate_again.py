# test: a_candidate_can_be_made_again_after_a_failed_write
#   bug: power-8
"""power-8. The public file of a candidate cannot be written, or the power fails first. Repeating the command must then give that candidate's file.
CONTROL=1 fails nothing."""

import errno
from lab import *

bugs = []
with Lab() as net:
    net.start(*SMALL)
    for file, command in ("validator-4.member", ["committee", "candidate", "validator/4"]), ("madrid.ledger", ["ledger", "candidate", "madrid"]):
        if not os.environ.get("CONTROL"):
            net.disk.rule(f"write * ./{file}*", error=errno.ENOSPC)
            net.run(*command, check=False).returncode or failed("the write did not fail")
        again = net.run(*command, check=False)
        if again.returncode: bugs.append(f"{file} cannot be made any more: {again.stderr.strip().replace(str(net.root), '')[:200]}")
    if strays := sorted(it.name for it in net.host.glob("ledger-3-*.toml")): bugs.append(f"the repeated `ledger candidate` made ledger 3 in a network of two, and left ledger 2's nodes behind")
verdict(bugs)
