# test: a_send_that_is_in_doubt_in_a_backup_is_debited_once
#   bug: governors-100
"""governors-100: a send that is in doubt in a backup, and that the lost history let leave, is debited twice by the runbook of a second restore.

--control: the second backup is made after the doubt was resolved."""

from bank import *

GUIDE = (Path(__file__).resolve().parents[3] / "docs/building/postgres.md").read_text()
STEP_2 = GUIDE.split("\n2. Otherwise stop the applications")[1].split("\n3. ")[0]

with Bank("postgres,reference") as net:
    london, data = net.db[0], net.host / "data/database-0"
    total = lambda: float(balance(london, "0")) + float(net.balance("frankfurt/7"))

    def copy(source, target):
        net.run("nodes", "stop", "ledger/0/0", "database/0")
        shutil.rmtree(target, ignore_errors=True), subprocess.run(["cp", "-a", source, target], check=True)
        net.run("nodes", "start", "database/0", "ledger/0/0")
        need(until(lambda: subprocess.run([program("pg_isready"), "-qh", "127.0.0.1", "-p", str(london.port)]).returncode == 0, 120), "the database")

    def runbook(plan, meanwhile=lambda: None):
        copy(net.root / "backup", data)
        need(until(lambda: "its data ends at" in net.run("health", check=False).stdout, 120), "the restore was not noticed")
        meanwhile()
        net.run("recovery", "propose", plan)
        for words, ledger in [(["order"], 0), (["reconcile"], 0), (["adopt", "--from", "london"], 1)]:
            said = [net.run("recovery", words[0], plan, *words[1:], "--key", key).stdout for key in net.governors(ledger)[1::2]]
            "reconcile" in words and print(said[-1])
        need(ended(london, 120), "sends still wait")
        # A new send leaves only once the comparison has ended.
        pay(london, plan, "frankfurt", "9", 1, "8"), need(ended(london, 120), "the lane")

    opening = total()
    copy(data, net.root / "backup")
    pay(london, "other", "frankfurt", "9", 1, "9"), need(ended(london, 120), "a payment")
    runbook("first.toml", lambda: pay_unnoticed(london, "rent", "frankfurt", "7", 500))
    sql(london.owner, "select ledger.debit_lost_payments()")
    print("after the first restore:", status(london, "rent"))
    resolve = lambda was_applied: sql(london.owner, "select tidewater_private.resolve(id, %s) from tidewater.sends where status = 'in_doubt'", was_applied)
    CONTROL or copy(data, net.root / "backup")
    resolve(False), need(until(lambda: status(london, "rent") == "delivered", 120), "the rent")
    CONTROL and copy(data, net.root / "backup")
    pay(london, "later", "frankfurt", "9", 1, "9"), need(ended(london, 120), "a payment")
    need(total() == opening, "the first restore")
    name = one(london.app, "select 'london/frankfurt/' || sequence || '@' || era from tidewater.sends where key = 'later'")
    need(name.endswith("@1") and until(lambda: net.json("status", name, check=False).get("stage") == "applied", 60), f"the status of {name}")

    runbook("second.toml", lambda: [sql(london.owner, it) for it in re.findall("`(select .*?)`", STEP_2)])
    print("after the second:", status(london, "rent"), "lost payments:", sql(london.owner, "select sender, amount from tidewater_private.lost_payments"))
    sql(london.owner, "select ledger.debit_lost_payments()")
    resolve(True)  # It was credited.
    print(net.run("positions", check=False).stdout, "missing:", opening - total())
    verdict(total() == opening, "a send that was in doubt in the backup was debited twice")
