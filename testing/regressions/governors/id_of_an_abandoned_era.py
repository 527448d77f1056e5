# test: an_id_of_an_abandoned_era_gets_no_outcome_of_an_older_message
#   bug: clients-81
"""london is restored from its older backup, and sends `N@1`, which nobody adopts.

It is then restored from its newer backup, in which another payment `N` has yet to be delivered.
"""

from ops import http, main, need, until


def play(net):
    def pay():
        payment = ["--from", "london/1", "--to", "frankfurt/1", "--amount", 7]
        return net.json("send", "transfer", *payment)["message"]

    def restore(backup):
        net.restore(0, backup)
        need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the restore")
        net.run("recovery", "propose", f"{backup}.toml")
        net.order(f"{backup}.toml", 0)
        net.reconcile(f"{backup}.toml", 0)

    net.start()
    net.backup(0, "older")
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    waiting = [pay() for _ in range(12)]
    net.backup(0, "newer")
    restore("older")
    abandoned = pay()
    older = abandoned.removesuffix("@1")
    need(older in waiting, "the number was not used twice")
    restore("newer")
    net.adopt("newer.toml", 1, "london")
    net.run("limits", "resume", "london/frankfurt", *net.governors(1))
    need(net.pays("london", "frankfurt", 60), "the lane")
    need(net.json("status", older)["stage"] == "applied", "the older payment")

    bugs = []
    for command in (["status"], ["proof"], ["proof", "--aggregate"]):
        if "is not in its source's history" not in net.show(*command, abandoned).stderr:
            bugs.append(f"{command} answers for {abandoned}")
    for route in ("", "/receipt", "/proof"):
        code, answer = http(f"{net.url}/v1/messages/{abandoned}{route}")
        if code != 409:
            bugs.append(f"{abandoned}{route} gave {answer}")
    return bugs


main(play)
