# test: a_transaction_that_a_restore_lost_is_not_denied
#   bug: governors-93
"""A transaction is final, and its payment is delivered. Its ledger is restored from an earlier backup, and debits it again. `status`, `proof` and the gateway then
say that the transaction is not final yet, where the documents promise "cannot tell".

--control: the backup has the transaction."""

from ops import CONTROL, http, main, need, say, until


def play(net):
    net.start()
    CONTROL or net.backup(0, "backup")
    name = net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 500, "--wait")["transaction"]
    CONTROL and net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 60), "a payment to lose")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), net.reconcile("plan.toml", 0), net.adopt("plan.toml", 1, "london")
    need(net.pays("london", "frankfurt", 60), "the lane")
    bugs = [f"`{it}` denies a final transaction" for it in ("status", "proof") if "is not final yet" in net.show(it, name).stderr]
    status, answer = http(f"{net.url}/v1/transactions/{name}/status")
    say(status, answer)
    return bugs + ["the gateway denies a final transaction"] * (status == 404)


main(play)
