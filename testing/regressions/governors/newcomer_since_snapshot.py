# test: a_ledger_that_joined_since_the_last_snapshot_is_a_witness_too
#   bug: governors-94
"""madrid joins, london is backed up, and london pays madrid. Then london is restored, and the validators get empty disks. Every other ledger is up.
london's replicas choose their witnesses before they have replayed the join, so madrid is not asked: london signs again, and the payment is doubled.

--control: the change that admits madrid also adds a validator, which makes the replicas choose again."""

from ops import CONTROL, main, need, say, shutil, until


def play(net):
    net.start()
    works = lambda *args: net.run(*args, check=False).returncode == 0
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    CONTROL and net.run("committee", "candidate", "validator/4")
    net.change("--add-ledger", "madrid.ledger", *["--add", "validator-4.member"] * CONTROL)
    need(net.settled(), "the join")
    net.run("limits", "set", "london/madrid", "--asset", "EUR", "--cap", 50000, *net.governors(2))
    net.run("limits", "resume", "london/madrid", *net.governors(2)), net.run("limits", "resume", "madrid/london", *net.governors(0))
    need(until(lambda: net.pays("london", "madrid")), "a lane to madrid")
    net.backup(0, "backup")
    need(until(lambda: works("balance", "london/7")), "london did not restart")
    books = lambda: net.money("london/7") + net.money("madrid/7")
    opening = books()
    net.run("send", "transfer", "--from", "london/7", "--to", "madrid/7", "--amount", 500, "--wait")

    validators = f"validator/0..{3 + CONTROL}"
    net.run("nodes", "stop", "relayer/0", "ledger/0/0..3", validators)
    for it in list(net.host.glob("data/validator-*")):
        shutil.rmtree(it)
    net.run("nodes", "start", validators), net.restore(0, "backup")
    is_noticed = lambda: "was restored" in net.run("health", check=False).stdout
    need(until(lambda: is_noticed() or works("balance", "london/7")), "london neither started nor reported its loss")
    net.show("health")
    if is_noticed():
        return []
    net.run("send", "transfer", "--from", "london/8", "--to", "frankfurt/8", "--amount", 1)
    return [f"the restored ledger signs, and {books() - opening} are doubled"]


main(play)
