# test: a_succession_names_a_newcomer_of_which_only_the_validators_know
"""London ends, and madrid is admitted while no relayer runs. `ledger succeed` says what is left to
do, both while frankfurt runs without knowing of madrid, and while every founder is down."""

from fixture import Network, expect, main
from steps import change_committee


def check():
    net = Network.local("reference,reference", replicas=1)
    net.run("backup", "backup", "--ledger", "london")
    net.stop("ledger/0/0", "relayer/0")
    net.run("ledger", "candidate", "madrid", "--accounts", 3)
    change_committee(net, "add.toml", "--add-ledger", "madrid.ledger")

    def expect_advice(when):
        words = "london", "--as", "leeds", "--copy", "backup", "--timeout", 1
        done = net.run("ledger", "succeed", *words, check=False)
        expect(done.code == 3 and "madrid" in done.stdout, f"{when}, it says: {done.text}")

    expect_advice("while frankfurt runs")
    net.stop("ledger/1/0")
    expect_advice("while the founders are down")


main(check)
