# test: heavy::reconcile_drops_no_line_of_a_statement_in_silence
#   bug: ops-9
"""`recovery reconcile --statement` ends with success and debits nobody for a line whose lane is
reconciled already.

London has pruned two of frankfurt's lost payments. Frankfurt's governors sign the reconciliation,
are told to "give each governor's command the list with --statement", and do so. Needs pynacl.

--control: they give the statement at their first signatures.
"""

from common import CONTROL, FORGETFUL, main, need


def play(net):
    net.start(replicas=(1, 4), **FORGETFUL)
    net.run("backup", "monday", "--ledger", "frankfurt")
    opening = net.money("frankfurt/4")
    lines = [
        net.pay("frankfurt/4", "london/4", 70, "--wait") + ",4,70.00,EUR,4\n" for _ in range(2)
    ]
    (net.root / "statement.csv").write_text("message,sender,amount,asset,payee\n" + "".join(lines))
    net.prune(0, 1, lambda: net.json("health", "--lane", "london/frankfurt").get("oldest"))
    net.lose_and_restore(1, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 1)
    CONTROL or need(
        "with --statement" in net.sign("reconcile", "plan.toml", 1).text,
        "london has kept its blocks",
    )
    done = net.sign(
        "reconcile", "plan.toml", 1, "--statement", "statement.csv", "--json", run=net.show
    )
    debited = opening - net.money("frankfurt/4")
    is_success = done.returncode == 0 and '"in_effect":true' in done.stdout
    return [f"a statement of 140 EUR was reported as in effect, and {debited} were debited"] * (
        is_success and debited != 140
    )


main(play)
