# test: a_pruned_outcome_is_never_not_yet
#   bug: clients-53
"""clients-53: an outcome that its source has pruned is said to be unknown "yet".

`--control` does not prune.
"""

from bank import *

with Bank() as net:
    london = net.db[0]
    net.configure("ledger-0-0.toml", checkpoint_ms=2, keep_bytes=0, retention_s=1)
    net.restart("ledger/0/0")
    ask = lambda: net.run("proof", "london/frankfurt/0", "--from-source", "--out", f"{time.time()}.proof", check=False)
    pay(london, "refused", "frankfurt", "nobody"), pay(london, "delivered", "frankfurt")
    need(ended(london) and ask().returncode == 0, "the source did not learn the outcome")

    # Records are released at snapshots, every 512 steps. Sends over the cap are a cheap way to make steps.
    sql(london.owner, "select ledger.deposit('{1}', 'EUR', 1e26)")
    released = "select coalesce((released ->> '2')::bigint, 0) > 300 from tidewater_private.last_step"
    with psycopg.connect(london.app, autocommit=True) as db:
        end = time.time() + 120
        while not one(london.owner, released):
            need(time.time() < end, "nothing was released")
            for _ in range(100):
                db.execute("select ledger.pay(gen_random_uuid()::text, '1', 'frankfurt', '7', 'EUR', 1e22)"), time.sleep(0.002)
    need(ended(london), "the sends did not end")
    if not CONTROL:
        net.run("postgres", "prune", "--database", london.owner, "--keep-days", 0)
    net.restart("ledger/0/0")
    pay(london, "later", "frankfurt"), need(ended(london), "the agent did not return")

    said = ask()
    words = (said.stdout + said.stderr).splitlines()[0]
    print(words)
    need(said.returncode == 0 or "yet" in words or "pruned" in words, "no answer")
    verdict("yet" not in words and "delivered" not in words, "an outcome that the source has pruned is called not yet known")
