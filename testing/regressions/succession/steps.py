"""The commands of leaving.md and join.md, as the scripts of this folder type them."""

from fixture import until


def insist(net, *words):
    until(" ".join(map(str, words)), lambda: net.run(*words, check=False).code == 0)


def governors(net, ledger):
    return ["--key", net.key(ledger, 0), "--key", net.key(ledger, 1)]


def change_committee(net, file, *flags):
    insist(net, "committee", "propose", file, *flags)
    keys = [net.host / f"keys/validator-{it}.vote.key" for it in range(3)]
    net.run("committee", "approve", file, *(word for key in keys for word in ("--key", key)))
