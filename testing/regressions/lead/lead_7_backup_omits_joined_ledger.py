# test: backup_fails_if_a_joined_ledgers_data_is_missing
"""`backup` succeeds without a joined ledger whose data is missing, and says that it "has not been
admitted yet".

--control: the missing data is a founding ledger's, for which `backup` fails.
"""

from common import CONTROL, main, need, until


def play(net):
    flags = "--ledgers 2 --replicas 1 --validators 4 --relayers 1 --accounts 40 --checkpoint-ms 200"
    net.up(*flags.split())
    net.run("ledger", "candidate", "madrid")
    net.replicas = (1, 1, len(list(net.host.glob("ledger-2-*.toml"))))
    net.run("committee", "propose", "next.toml", "--add-ledger", "madrid.ledger")
    net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
    need(until(lambda: net.run("balance", "madrid/1", check=False).returncode == 0), "the join")
    need(net.show("backup", "monday").text.count("copied and verified") == 3, "the first backup")

    ledger = 1 if CONTROL else 2
    net.run("nodes", "stop", net.nodes(ledger))
    for it in range(net.replicas[ledger]):
        net.data(ledger, it).rename(net.root / f"away-{it}")
    done = net.show("backup", "tuesday")
    return ["a ledger that has joined and made blocks is left out as not admitted, with exit 0"] * (
        done.returncode == 0
    )


main(play)
