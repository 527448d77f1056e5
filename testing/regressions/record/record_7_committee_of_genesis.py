# test: committee_commands_do_not_assume_the_committee_of_genesis
#   bug: record-7
"""While the network cannot be reached, the `committee` commands take the committee of genesis for
the sitting one, and do not say so.

--control: the network runs.
"""

from lib import CONTROL, main, need, until


def play(net):
    net.start("rr")

    def key(n):
        return net.host / f"keys/validator-{n}.vote.key"

    [net.run("committee", "candidate", f"validator/{n}") for n in (4, 5)]
    net.run(
        "committee",
        "propose",
        "first.toml",
        "--remove",
        "validator/0",
        "--add",
        "validator-4.member",
    )
    net.run("committee", "approve", "first.toml", "--key", *map(key, range(4)))
    need(
        until(
            lambda: (
                net.json("committee", "show", check=False).get("settled") and not key(0).exists()
            ),
        ),
        "the change",
    )
    net.run("committee", "propose", "true.toml", "--add", "validator-5.member")
    CONTROL or net.end(net.process)
    net.show("committee", "show")
    approved = net.show("committee", "approve", "true.toml", "--key", key(4))
    proposed = net.show("committee", "propose", "next.toml", "--add", "validator-5.member")
    bugs = [f"`approve` of a good proposal by a sitting member says: {approved.stderr.strip()}"] * (
        approved.returncode == 1 and "cannot tell" not in approved.stderr
    )
    return bugs + [
        "`propose` exits with 0, and its proposal seats validator/0, which has left and erased "
        "its key, and lacks validator/4"
    ] * (proposed.returncode == 0 and "validator/4" not in (net.root / "next.toml").read_text())


main(play)
