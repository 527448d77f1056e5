# test: a_payment_that_became_a_claim_is_not_called_failed
#   bug: clients-66
"""clients-66: a delivered payment that a restored destination holds as a claim is `refused`, even after the claim is paid to its recipient.

The recipient's account was opened after frankfurt's backup. `--control` opens it again before the payment is delivered again.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    backup = Server(net, "backup", frankfurt.port)
    backup.copy_of(frankfurt.root, standby=False)
    open_account = lambda: sql(frankfurt.owner, "select ledger.deposit('{carol}', 'EUR', 1)")
    open_account()
    pay(london, "rent", "frankfurt", "carol", 500)
    need(ended(london, 60) and status(london, "rent") == "delivered", "the payment")
    opening = balance(london, "0")

    net.run("nodes", "stop", "ledger/1/0"), net.run("nodes", "stop", "database/1"), time.sleep(1)
    backup.start(), net.run("nodes", "start", "ledger/1/0")
    CONTROL and open_account()
    need(until(lambda: "its data ends at" in net.run("health", check=False).stdout, 60), "the restore was not noticed")
    net.run("recovery", "propose", "plan.toml")
    for key in net.governors(1)[1::2]:
        net.run("recovery", "order", "plan.toml", "--key", key)
    net.reconcile(1)
    for key in net.governors(0)[1::2]:
        net.run("recovery", "adopt", "plan.toml", "--from", "frankfurt", "--key", key)
    need(until(lambda: sql(frankfurt.app, "select from tidewater.received where reference = 'rent'"), 60), "it was not delivered again")

    def tell(when):
        said = until(lambda: (it := net.json("status", "london/frankfurt/0", check=False)).get("stage", "unknown") != "unknown" and it, 60)
        print(f"--- {when}\n" + net.run("status", "london/frankfurt/0", check=False).stdout.split("\n\n")[0])
        net.run("proof", "london/frankfurt/0", "--out", f"{when}.proof")
        verified = net.run("verify", f"{when}.proof", check=False)
        print(f"verify: exit {verified.returncode}, {verified.stdout.strip()[:400]}")
        "failed" in verified.stdout and verdict(False, "the proof of a payment that was never refunded says that it failed")
        return need(said, "no status")["stage"]

    if not CONTROL:
        print(net.run("limits", "claims", "london/frankfurt").stdout)
        stage = tell("open")
        stage == "suspended" or verdict(False, f"a payment that is held as a claim has the stage `{stage}`")
        open_account()
        net.run("limits", "pay-out", "london/frankfurt", "--claim", 0, *net.governors(1))
    need(until(lambda: balance(frankfurt, "carol") == 501, 30) and balance(london, "0") == opening, "carol was not credited")
    stage = tell("credited")
    print("london's view:", status(london, "rent"))
    verdict(stage == ("applied" if CONTROL else "resolved"), f"a payment that was debited and credited, and never refunded, has the stage `{stage}`")
