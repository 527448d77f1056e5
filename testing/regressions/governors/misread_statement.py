# test: a_statement_is_never_read_as_fewer_or_smaller_payments
"""P110: a statement debits all that it names, or nothing is signed.

One has a stray quote in a column that is ignored. The other writes a thousand euros as 1.000.
"""

from ops import main, need, until

HEADER = "message,sender,amount,asset,payee,reference\n"
STATEMENTS = {
    "a stray quote": 'london/frankfurt/7,1,1,EUR,1,"Invoice\nlondon/frankfurt/8,1,999,EUR,1,rent\n',
    "a point between thousands": "london/frankfurt/9,1,1.000,EUR,1,rent\n",
}


def play(net):
    net.start()
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 120), "a payment")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the restore")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    net.reconcile("plan.toml", 0)
    bugs = []
    for name, lines in STATEMENTS.items():
        (net.root / "statement.csv").write_text(HEADER + lines)
        before, flags = net.money("london/1"), ["--statement", "statement.csv", *net.governors(0)]
        done = net.show("limits", "debit", "london/frankfurt", *flags)
        debited = before - net.money("london/1")
        if debited != (1000 if done.returncode == 0 else 0):
            bugs.append(f"a statement was misread: with {name}, {debited} of 1000 is debited")
    return bugs


main(play)
