# test: reconcile_lists_no_payment_under_anothers_id
#   bug: record-4
"""After a second restore, `recovery reconcile` lists lost payments without their era, and so under
other payments' ids.

after-a-restore.md: a lost payment "was made if step 3 lists it as delivered". --control: only the
first restore, which loses both payments.
"""

from lib import CONTROL, main, need, say


def play(net):
    net.start("rr")

    def pay(account, count=1):
        said = net.send(0, account, *[dict(dst=1, to="9", amount=50000, mark="rent")] * count)
        return [
            f"0/1/{n}" + f"@{said['era']}" * bool(said["era"])
            for n in range(said["spans"][0]["start"], said["spans"][0]["end"])
        ]

    net.backup(0, "first")
    made = pay(6)
    net.get(f"/v1/messages/{made[0]}/receipt")
    net.run("nodes", "stop", "relayer/0")
    never = pay(7, 20)
    net.lose_and_restore(0, "first")
    said = net.recover(0)
    net.run("nodes", "start", "relayer/0")
    need(net.drained(), "the lanes")
    if not CONTROL:
        net.backup(0, "second")
        made = pay(8)
        net.get(f"/v1/messages/{made[0]}/receipt")
        net.lose_and_restore(0, "second")
        said = net.recover(0, "second.toml")
    listed = [it["message"] for it in said["lanes"][0]["report"]["lost"] if it["is_delivered"]]
    need(
        net.json("balance", "london/7")["balances"]["EUR"] == "10000000000.00", "london/7 has paid"
    )
    say("made:", made, "listed as delivered:", listed)
    return [f"{it} was made, and is not in the list" for it in made if it not in listed] + [
        f"{it} is listed as delivered, but that id was given to a payment of london/7 that was "
        "never made"
        for it in listed
        if it in never
    ]


main(play)
