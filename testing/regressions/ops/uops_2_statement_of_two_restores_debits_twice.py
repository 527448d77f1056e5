# test: a_statement_of_two_restores_debits_nobody_twice
#   bug: uops-2
"""`limits debit` debits a payment twice if its statement also names one that a later restore lost.

London is restored twice. Frankfurt's operators list the lost payments that they have credited, by
their true ids: one of era 0, which the second backup has debited, and one of era 1. The command
takes the first for a payment of era 1. The fix of ops-4 refuses that guess only if the whole
statement fits the earlier restore too, and the second line does not.

--control: the statement has the optional column `era`.
"""

from common import CONTROL, main, need


def play(net):
    net.start(replicas=(1, 1))
    opening = net.money("london/3")
    net.run("backup", "monday", "--ledger", "london")
    for _ in range(8):
        net.pay("london/1", "frankfurt/1", 1)
    first = net.pay("london/3", "frankfurt/3", 500, "--wait")
    net.lose_and_restore(0, "monday")
    net.recover(0, "first.toml", [1])
    need(net.pays("london", "frankfurt", 60), "a payment after the first restore")

    net.run("backup", "tuesday", "--ledger", "london")
    second = net.pay("london/4", "frankfurt/4", 70, "--wait")
    net.lose_and_restore(0, "tuesday")
    net.recover(0, "second.toml", [1])
    need(opening - net.money("london/3") == 500, "the books before the statement")

    lines = ["message,sender,amount,asset,payee", f"{first},3,500.00,EUR,3"]
    lines += [f"{second},4,70.00,EUR,4"]
    if CONTROL:
        lines = [f"{line},{era}" for line, era in zip(lines, ("era", 0, 1), strict=True)]
    print(*lines, sep="\n")
    (net.root / "lost.csv").write_text("\n".join(lines) + "\n")
    flags = "--statement", "lost.csv", *net.keys(0)
    debit = net.show("limits", "debit", "london/frankfurt", *flags)
    net.show("positions")
    paid = opening - net.money("london/3")
    need(CONTROL or paid != 500 or "in a column `era`" in debit.text, "the refusal's reason")
    return [f"the payment was debited twice: its sender has paid {paid} for 500"] * (paid != 500)


main(play)
