# test: heavy::a_replica_keeps_its_older_history_although_its_peers_have_pruned_what_it_missed
#   bug: store-3
"""A state sync must not delete the history that only its replica has kept.

london/3 keeps 2 GB, and the other three 1 MB beyond the retention. It is stopped after a payment,
until they have pruned blocks that it has missed. --control does not stop it.
"""

from common import CONTROL, Net, failed, until, verdict

KEEPER = "ledger/0/3"
with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 1000000")
    net.set(KEEPER, "keep_bytes", 2_000_000_000)
    net.up()

    def first_block(name):
        files = (net.data(name) / "store").glob("history-*[0-9]")
        return min(int(it.name.split("-")[2]) for it in files)

    def receipt():
        return net.get("/v1/ledgers/london/accounts/7/transactions/0")[0]

    def height(name):
        return until(lambda: net.metric(name, "ledger_height"), 60)

    with net.client() as client:
        client.wait(client.pay(net.account(0, 7), "frankfurt/7", "500", "EUR"))
    net.notices(0, 3)
    reached = height("ledger/0/0")
    until(lambda: height(KEEPER) >= reached) or failed("london/3 lags")
    CONTROL or net.run("nodes", "stop", KEEPER)
    net.notices(0, 1)
    left_at = height("ledger/0/0")

    def have_pruned():
        return all(first_block(f"ledger/0/{it}") > left_at + 1 for it in range(3))

    for _ in range(40):
        have_pruned() or net.notices(0, 8)
    until(have_pruned) or failed("the other replicas have not pruned")

    for when in ("after its state sync", "after a restart"):
        net.run("nodes", "start", KEEPER)
        until(lambda: net.is_ready(KEEPER), 120) or failed("london/3 is not ready")
        until(lambda: net.metric(KEEPER, "storage_scrub_passes_total"), 120) or failed("no scrub")
        if not until(lambda: receipt() == 200, 30):
            verdict(False, f"{when}, the payment's receipt gets {receipt()}")
        net.run("nodes", "stop", KEEPER)
    verdict(True, "london/3 still serves the payment's receipt")
