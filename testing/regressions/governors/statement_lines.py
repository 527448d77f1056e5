# test: a_statements_line_debits_what_it_names_or_nothing_is_signed
"""A statement's line debits the account and the asset that it names, or nothing is signed."""

from ops import main, need, until

HEADER = "message,sender,amount,asset,payee"
REFUSED = {
    "london/frankfurt/7 london/1 1000.00 EUR frankfurt/1": "begins with the header",
    f"{HEADER}\nlondon/frankfurt/7,1,1000.00,1": "4 fields",
    f"{HEADER}\nlondon/frankfurt/7,frankfurt/1,1000.00,EUR,1": "is not on ledger london",
    f"{HEADER}\nlondon/frankfurt/7,nobody,1000.00,EUR,1": "no account nobody",
    f"{HEADER}\nlondon/frankfurt/7,01,1000.00,EUR,1": "no account 01",
    f"{HEADER}\nlondon/frankfurt/7,1,1000.00,EUR,nobody": "no account nobody",
    f"{HEADER}\nlondon/frankfurt/7,1,1000.00,EUR,1\nlondon/frankfurt/8,999,5,EUR,1": "line 3",
    f"{HEADER},lost_account\nlondon/frankfurt/7,1,1000.00,EUR,1,yes": "no lost account",
}


def play(net):
    net.start()
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 120), "a payment")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 120), "the restore")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    opening, bugs = net.money("london/1"), []

    def state(command, text):
        (net.root / "statement.csv").write_text(text)
        return net.show(*command, "--statement", "statement.csv")

    def try_bad_lines(command):
        for text, words in REFUSED.items():
            done = state(command, text)
            if done.returncode == 0 or words not in done.stderr:
                bugs.append(f"`{command[1]}` did not refuse {text!r} with {words!r}")

    try_bad_lines(["recovery", "reconcile", "plan.toml", "--key", net.key(0, 0)])
    net.reconcile("plan.toml", 0)
    debit = ["limits", "debit", "london/frankfurt", *net.governors(0)]
    try_bad_lines(debit)
    if net.money("london/1") != opening:
        bugs.append("a refused statement has debited an account")

    lines = [
        f"{HEADER},lost_account",
        "london/frankfurt/7,london/1,1000.00,EUR,frankfurt/1,",
        "london/frankfurt/8,999,5,EUR,1,yes",
    ]
    for _ in range(2):
        need(state(debit, "\r\n".join(lines)).returncode == 0, "the order")
    if not until(lambda: net.money("london/1") == opening - 1000, 60):
        bugs.append("a sender that is written as `status` prints it is not debited once")
    if "owes 5.00 EUR" not in net.show("balance", "london/999").stderr:
        bugs.append("the lost account has no debt")
    return bugs


main(play)
