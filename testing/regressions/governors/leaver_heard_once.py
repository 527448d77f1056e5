# test: a_leaver_that_hears_a_ledger_only_once_erases_its_key
#   bug: stall-60
"""A leaver is restarted once, late in its handover deadline, while london has not handed over. It hears frankfurt for a moment, and then no ledger.
It must erase its key once the deadline has passed and no ledger has answered for a seventh of it, and not only a whole deadline after the restart.

--control: frankfurt is stopped before the restart. --closed: frankfurt stays up, with `public = "closed"`."""

from ops import CONTROL, main, need, say, sys, time, until

DEADLINE = 42
CLOSED = "--closed" in sys.argv


def play(net):
    net.start("--handover-deadline", DEADLINE)
    net.run("nodes", "stop", "ledger/0/0..3", "validator/3")
    if CLOSED:
        net.run("nodes", "stop", "ledger/1/0..3")
        for it in range(4):
            with open(net.host / f"ledger-1-{it}.toml", "a") as config:
                config.write('public = "closed"\n')
        net.run("nodes", "start", "ledger/1/0..3")
    net.run("committee", "candidate", "validator/4")
    net.run("committee", "propose", "next.toml", "--remove", "validator/0", "--add", "validator-4.member")
    say("approving")
    net.run("committee", "approve", "next.toml", "--key", *map(net.vote_key, range(4)))
    frankfurt = lambda: net.json("committee", "show", check=False).get("ledgers", [{}] * 2)[1]
    need(until(lambda: (it := frankfurt()).get("epoch") == 1 and it.get("outstanding") == [], 120), "frankfurt's handover")
    say("handed over")
    net.run("nodes", "stop", "validator/0")
    time.sleep(DEADLINE * 0.6)
    need(net.vote_key(0).exists(), "the key was erased before the stop")
    CONTROL and net.run("nodes", "stop", "ledger/1/0..3")
    end = time.time() + DEADLINE
    net.run("nodes", "start", "validator/0")
    say("restarted")
    if not (CONTROL or CLOSED):
        time.sleep(3), net.run("nodes", "stop", "ledger/1/0..3")
    is_erased = until(lambda: not net.vote_key(0).exists(), end - time.time() - 1)
    say("erased" if is_erased else "still there")
    return ["a leaver that heard a ledger once after its restart keeps its key for a whole further deadline"] * (not is_erased)


main(play)
