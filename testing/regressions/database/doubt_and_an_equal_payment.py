"""clients-90: a send is in doubt in a backup because its destination had credited it and pruned that block. After the backup an equal payment is made.
The second restore's step 2 lets the old send wait again, so it is matched with the new payment, whose sender is then never debited.

--control: step 2's statement is left out, as in the earlier guide."""

from bank import *

with Bank() as net:
    london, frankfurt = net.db
    data = net.host / "data/database-0"
    net.configure("ledger-1-0.toml", checkpoint_ms=10, keep_bytes=0, retention_s=1), net.restart("ledger/1/0")
    total = lambda: balance(london, "0") + balance(frankfurt, "7")
    rent = lambda key: sql(london.app, "select ledger.pay(%s, '0', 'frankfurt', '7', 'EUR', 500, 'rent')", key)
    credited = lambda: sql(london.owner, "select tidewater_private.resolve(id, true) from tidewater.sends where status = 'in_doubt' and key = 'january'")

    def copy(source, target):
        net.run("nodes", "stop", "ledger/0/0", "database/0")
        shutil.rmtree(target, ignore_errors=True), subprocess.run(["cp", "-a", source, target], check=True)
        net.run("nodes", "start", "database/0", "ledger/0/0")
        need(until(lambda: subprocess.run([program("pg_isready"), "-qh", "127.0.0.1", "-p", str(london.port)]).returncode == 0, 120), "the database")

    def runbook(plan, meanwhile):
        copy(net.root / "backup", data)
        need(until(lambda: "its data ends at" in net.run("health", check=False).stdout, 120), "the restore was not noticed")
        meanwhile()
        net.run("recovery", "propose", plan)
        for words, ledger in [(["order"], 0), (["reconcile"], 0), (["adopt", "--from", "london"], 1)]:
            said = [net.run("recovery", words[0], plan, *words[1:], "--key", key).stdout for key in net.governors(ledger)[1::2]]
            "reconcile" in words and print(said[-1])
        need(ended(london, 120), "sends still wait")
        pay(london, plan, "frankfurt", "9", 1, "9"), need(ended(london, 120), "the lane")
        print(sql(london.owner, "select key, status from tidewater.sends"), "lost:", sql(london.owner, "select sender, amount from tidewater_private.lost_payments"))
        sql(london.owner, "select ledger.debit_lost_payments()")

    opening = total()
    net.run("nodes", "stop", "ledger/0/0"), rent("january"), copy(data, net.root / "backup")
    need(until(lambda: status(london, "january") == "delivered", 120), "january's rent")
    release_blocks(frankfurt, "london")
    net.run("postgres", "prune", "--database", frankfurt.owner, "--keep-days", 0), net.restart("ledger/1/0")
    runbook("first.toml", lambda: pay_unnoticed(london, "never left", "frankfurt", "9", 3, "9"))
    need(status(london, "january") == "in_doubt", "the doubt")

    copy(data, net.root / "backup")
    credited(), rent("february"), need(ended(london, 120), "february's rent")
    need(total() == opening, "the first restore")

    step_2 = "select tidewater_private.resolve(id, false) from tidewater.sends where status = 'in_doubt'"
    runbook("second.toml", lambda: CONTROL or ("--first" in sys.argv and credited(), sql(london.owner, step_2)))
    credited()
    need(status(london, "never left") == "in_doubt", "a doubt has left by itself")
    print(net.run("positions", check=False).stdout, "created:", total() - opening)
    verdict(total() == opening, "two equal payments were credited, and one was debited")
