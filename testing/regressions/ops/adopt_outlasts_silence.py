# test: an_adoption_waits_for_a_ledger_that_is_silent_for_less_than_its_timeout
#   bug: recovery-gives-up
"""`recovery adopt` ends at the first read that too few replicas answer, despite its `--timeout`."""

from common import main, need, until


def play(net):
    net.start(replicas=(1, 1), parameters="recovery_delay_ms = 0")
    need(net.pays("london", "frankfurt", 60), "a payment")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 0)
    adopt = ["recovery", "adopt", "plan.toml", "--from", "london", "--override", "--timeout", "200"]
    net.run(*adopt, "--key", net.key(1, 0))
    net.run("nodes", "stop", "ledger/1/0")
    command = net.spawn(*adopt, "--key", net.key(1, 1), name="adopt")
    # This outlasts the survey of the ledgers, which comes before the lane is read.
    until(lambda: command.poll() is not None, 30)
    net.run("nodes", "start", "ledger/1/0")
    if command.wait(240):
        return ["`adopt` gave up long before its timeout"]
    return ["the lane stands after its adoption"] * (not net.pays("london", "frankfurt", 60))


main(play)
