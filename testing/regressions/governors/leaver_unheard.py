# test: a_leaver_that_no_ledger_serves_erases_its_key
#   bug: stall-50
"""A leaver is stopped for the whole of its handover deadline, while london has not handed over. The ledgers have `public = "closed"`, so frankfurt no longer serves it.
It must erase its key when it starts, and not only after running for another whole deadline.

--control: the ledgers serve the public."""

from ops import CONTROL, main, need, time, until

DEADLINE = 40


def play(net):
    net.start("--handover-deadline", DEADLINE)
    net.run("nodes", "stop", "ledger/0/0..3", "validator/3")
    net.run("committee", "candidate", "validator/4")
    net.run("committee", "propose", "next.toml", "--remove", "validator/0", "--add", "validator-4.member")
    net.run("committee", "approve", "next.toml", "--key", *map(net.vote_key, range(4)))
    frankfurt = lambda: net.json("committee", "show", check=False).get("ledgers", [{}] * 2)[1]
    need(until(lambda: (it := frankfurt()).get("epoch") == 1 and it.get("outstanding") == [], 120), "frankfurt's handover")
    net.run("nodes", "stop", "validator/0", "ledger/1/0..3")
    need(net.vote_key(0).exists(), "the key was erased before the stop")
    for it in range(0 if CONTROL else 4):
        with open(net.host / f"ledger-1-{it}.toml", "a") as config:
            config.write('public = "closed"\n')
    net.run("nodes", "start", "ledger/1/0..3")
    time.sleep(DEADLINE + 5)
    for _ in range(2):
        end = time.time() + DEADLINE
        net.run("nodes", "start", "validator/0")
        if until(lambda: not net.vote_key(0).exists(), end - time.time() - 10):
            return []
        net.run("nodes", "stop", "validator/0")
    return ["a leaver that no ledger serves keeps its key for over twice its deadline"]


main(play)
