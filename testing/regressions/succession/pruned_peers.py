# test: heavy::a_successor_gets_what_its_peers_have_kept_and_the_rest_is_in_suspense
#   bug: agent-3, safety-38, ops-4, ops-9
"""Frankfurt has only a backup that is older than its peers' retention.

Each peer has paid it and been paid since. London has the default `keep_bytes`, so its payments
reach their accounts. New-york has none and has pruned, so the successor says that, and has their
exact sum in suspense.
"""

from concurrent.futures import ThreadPoolExecutor

from fixture import Disks, Network, expect, main, until
from steps import euros, write_file
from tidewater import Notice, Order
from tidewater.transaction import Send

LONDON, FRANKFURT, NEW_YORK = range(3)
TABLES = "snapshot_ms = 500\n[parameters.limits]\nbytes_per_s = 64_000_000"


def fill(net, *lanes):
    """Sends 38 MB on each lane, which is more than the least that is ever pruned."""

    def send(source, destination, account):
        notices = Send((Order(destination, b"39", None, Notice(bytes(16_000))),) * 12)
        with net.client(patience_s=120) as client:
            for _ in range(100):
                client.execute(net.account(source, account), notices)

    senders = [(*lane, account) for lane in lanes for account in (38, 39)]
    with ThreadPoolExecutor(len(senders)) as pool:
        list(pool.map(lambda it: send(*it), senders))


def check():
    net = Network.init((1, 1, 1), top="retention_s = 1\nopen = true", tables=TABLES)
    config = net.config("ledger/2/0")
    config.write_text("keep_bytes = 0\n" + config.read_text())
    net.up()
    net.await_ready()
    opening = int(100 * net.balance("frankfurt/1"))
    net.run("backup", "monday", "--ledger", "frankfurt")
    for peer, received, sent in (LONDON, 500, 70), (NEW_YORK, 40, 3):
        net.pay(f"{peer}/1", f"frankfurt/{peer + 1}", received, "--wait")
        net.pay(f"frankfurt/{peer + 5}", f"{peer}/1", sent, "--wait")
    fill(net, (LONDON, FRANKFURT), (NEW_YORK, FRANKFURT))

    def has_pruned():
        fill(net, (LONDON, NEW_YORK), (NEW_YORK, LONDON))
        oldest = net.json("health", "--lane", "new-york/frankfurt")["oldest"]
        return oldest and net.json("health", check=False)["reach"][NEW_YORK]["height"] > 1

    until("new-york to prune", has_pruned, 600)
    reach = net.json("health", check=False)["reach"][LONDON]["height"]
    expect(reach == 1, f"london has pruned up to height {reach}, within its `keep_bytes`")

    frankfurt = Disks(net.root, FRANKFURT)
    frankfurt.await_validators("monday")
    frankfurt.restore("monday")
    frankfurt.expect_refusal()
    net.stop("ledger/1/0")
    peers = {"london": LONDON, "new-york": NEW_YORK}
    file = write_file(net, "frankfurt", "madrid", peers, "--copy", "monday")
    gains = [euros(file)[it] - opening for it in "1537"]
    expect(gains == [50000, -7000, 0, 0], f"the accounts have gained {gains}")
    lacks = {it["peer"]: (it["may_lack_sent"], it["may_lack_received"]) for it in file["lanes"]}
    expect(lacks == {"london": (False, False), "new-york": (True, True)}, f"may lack: {lacks}")
    suspense = [(it["cause"], it["asset"], it["amount"]) for it in file["suspense"]]
    expect(suspense == [("unexplained", "EUR", 3700)], f"the suspense account has {suspense}")


main(check)
