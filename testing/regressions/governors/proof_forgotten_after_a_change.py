# test: a_proof_of_loss_outlives_a_restart_after_a_change_of_committee
#   bug: governors-95
"""promises-17 again, where the committee has changed since the last snapshot. london and the validators are restored from one backup, and london rightly refuses to sign.
It restarts while frankfurt is down, checks its kept proof against the committee from before its replay, drops it, and signs.

--control: the committee does not change."""

from ops import CONTROL, main, need, shutil, until


def play(net):
    net.start()
    london, validators = "ledger/0/0..3", f"validator/0..{4 - CONTROL}"
    if not CONTROL:
        net.run("committee", "candidate", "validator/4"), net.change("--add", "validator-4.member")
        need(net.settled(), "the change")
    need(net.pays("london", "frankfurt", 60), "the first payment")
    folders = lambda: [it for pattern in ("ledger-0-*", "validator-*") for it in (net.host / "data").glob(pattern)]
    signs = lambda: net.run("balance", "london/7", check=False).returncode == 0
    is_noticed = lambda: "was restored" in net.run("health", check=False).stdout
    books = lambda: net.money("london/7") + net.money("frankfurt/7")
    net.run("nodes", "stop", london, validators)
    for it in folders():
        shutil.copytree(it, net.root / it.name)
    net.run("nodes", "start", london, validators)
    need(until(signs), "london did not restart")
    opening = books()
    net.run("send", "transfer", "--from", "london/7", "--to", "frankfurt/7", "--amount", 500, "--wait", "--timeout", 60)
    net.run("nodes", "stop", "relayer/0", london, validators)
    for it in folders():
        shutil.rmtree(it), shutil.copytree(net.root / it.name, it)
    net.run("nodes", "start", london, validators)
    need(until(lambda: is_noticed() and len(list(net.host.glob("data/ledger-0-*/shown-proofs"))) == 4), "london did not notice its loss")

    net.run("nodes", "stop", london, "ledger/1/0..3"), net.run("nodes", "start", london)
    need(until(lambda: is_noticed() or signs()), "london neither started nor reported its loss")
    if is_noticed():
        return []
    net.run("nodes", "start", "ledger/1/0..3")
    need(until(lambda: net.run("balance", "frankfurt/7", check=False).returncode == 0), "frankfurt did not restart")
    return [f"the restored ledger forgot the proof of its loss, and {books() - opening} are doubled"]


main(play)
