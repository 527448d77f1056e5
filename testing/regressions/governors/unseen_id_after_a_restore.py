# test: an_id_that_a_restored_ledger_has_yet_to_see_is_not_too_old
#   fails with: BUG: an id that was never sent is too old to know
#   bug: governors-93
"""london is restored, and has pruned nothing. It is asked for a transaction that it never had.

--control: there is no restore.
"""

from ops import CONTROL, http, main, need, until


def play(net):
    def insist(*words):
        need(until(lambda: net.run(*words, check=False).returncode == 0, 120), words)

    def answer():
        code = http(f"{net.url}/v1/transactions/london/{'ab' * 32}/status")[0]
        return code in (404, 410) and code

    net.start()
    if not CONTROL:
        net.backup(0, "backup")
        need(until(lambda: net.pays("london", "frankfurt", 60), 120), "a payment to lose")
        net.restore(0, "backup")
        need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the restore")
        insist("recovery", "propose", "plan.toml")
        net.order("plan.toml", 0, insist)
        net.reconcile("plan.toml", 0, insist)
        net.adopt("plan.toml", 1, "london", run=insist)
        need(until(lambda: net.pays("london", "frankfurt", 60), 120), "the lane")
    code = need(until(answer, 120), "an answer")
    return ["an id that was never sent is too old to know"] * (code == 410)


main(play)
