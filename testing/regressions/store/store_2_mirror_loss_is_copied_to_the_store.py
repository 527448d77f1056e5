# test: heavy::messages_that_only_the_mirror_has_lost_stay_in_the_store
# test: heavy::blocks_that_only_the_mirror_has_lost_stay_in_the_store
#   arguments: --blocks
# test: heavy::a_zeroed_sector_of_the_mirror_is_not_copied_to_the_store
#   arguments: --zeroed
"""store-2: a file that only the mirror has lost must not be deleted from the intact store too.

london has one replica with a mirror. frankfurt is down, so a confirmed payment waits in the
lane among other messages. The replica is stopped, and the mirror loses the file of the lane
that holds the payment. The replica and frankfurt are started.
--blocks: the mirror loses its oldest file of blocks instead. --zeroed: it loses no file, but
one sector of it reads as zeros.
--control: the mirror loses every file.
"""

import sys

from common import CONTROL, Net, failed, say, until, verdict, zero_a_sector

NAME = "ledger/0/0"
with Net() as net:
    net.init(replicas=1)
    mirror, store = net.root / "mirror", net.data(NAME) / "store"
    mirror.mkdir(), net.set(NAME, "mirror", mirror)
    net.up()
    opening = net.balance("frankfurt/7")
    inbound = net.pay("frankfurt/8", "london/8", 1, "--wait")["message"]
    net.run("nodes", "stop", "ledger/1/0", "relayer/0")
    net.notices(0, 45)
    say("final on london:", net.pay("london/7", "frankfurt/7", 500)["message"])
    net.notices(0, 65)
    until(lambda: len(list(store.glob("snapshot-*[0-9]"))) == 2) or failed("no snapshots")
    net.run("nodes", "stop", NAME)

    def ordered(pattern):
        names = (it.name for it in mirror.glob(pattern + "[0-9]"))
        return sorted(names, key=lambda it: [int(n) for n in it.split("-")[1:]])

    file = ordered("blocks-*")[0] if "--blocks" in sys.argv else ordered("pages-1-1-*")[1]
    if "--zeroed" in sys.argv and not CONTROL:
        zero_a_sector(mirror / file.replace("pages", "offsets"))
    else:
        for it in list(mirror.iterdir()) if CONTROL else [mirror / file]:
            it.unlink()
    net.run("nodes", "start", NAME, "ledger/1/0", "relayer/0", check=False)
    has_arrived = until(lambda: net.balance("frankfurt/7") not in (opening, None), 60)
    receipt = net.get(f"/v1/messages/{inbound}/receipt")[0]
    errors = [it for it in net.log(NAME).splitlines() if "corrupt" in it or "mirror" in it]
    print(f"{len(errors)} errors in the log", *errors[-2:], sep="\n")
    verdict(
        has_arrived and receipt == 200 and (store / file).exists(),
        f"the store still has {file}: {(store / file).exists()}. "
        f"The payment has arrived: {bool(has_arrived)}. An earlier receipt gets {receipt}",
    )
