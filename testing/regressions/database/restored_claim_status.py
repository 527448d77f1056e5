# test: a_payment_that_a_replay_leaves_unposted_is_not_called_failed
#   bug: clients-66
"""clients-66: a delivered payment stays delivered while its restored destination cannot post it, and is then credited once.

The recipient's account was opened after frankfurt's backup. `--control` opens it again before the replay.
"""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    backup = Server(net, "backup", frankfurt.port)
    backup.copy_of(frankfurt.root, standby=False)
    open_account = lambda: sql(frankfurt.owner, "select ledger.deposit('{carol}', 'EUR', 1)")
    open_account()
    pay(london, "rent", "frankfurt", "carol", 500)
    need(ended(london) and status(london, "rent") == "delivered", "the payment")
    opening = balance(london, "0")

    net.run("nodes", "stop", "ledger/1/0"), net.run("nodes", "stop", "database/1"), time.sleep(1)
    backup.start(), net.run("nodes", "start", "ledger/1/0")
    CONTROL and open_account()
    need(until(lambda: "its data ends at" in net.run("health", check=False).stdout), "the restore was not noticed")
    net.replay(frankfurt)
    # Until the agent is active again, `proof` falls back on the source's word.
    need(until(lambda: net.log("ledger-1-0").count("the agent is active") > 1, 120), "the agent did not go on")
    need(CONTROL or not is_posted(frankfurt), "the credit is not unposted")

    def tell(when):
        said = until(lambda: (it := net.json("status", "london/frankfurt/0", check=False)).get("stage", "unknown") != "unknown" and it, 60)
        net.run("proof", "london/frankfurt/0", "--out", f"{when}.proof")
        "failed" in net.run("verify", f"{when}.proof").stdout and verdict(False, "the proof of a delivered payment says that it failed")
        return need(said, "no status")["stage"]

    stages = {tell("unposted")}
    CONTROL or open_account()
    need(until(lambda: balance(frankfurt, "carol") == 501) and balance(london, "0") == opening, "carol was not credited")
    stages.add(tell("credited"))
    verdict(stages == {"applied"} and status(london, "rent") == "delivered", f"a delivered payment has the stages {stages}")
