"""A reader that follows `next` on a lane's messages silently misses those that reuse numbers after
a restore of the source.

--control: the restore loses no message of this lane.
"""

from lib import CONTROL, main, need


def play(net):
    net.start("rr")
    read, cursor = [], [""]

    def follow():
        for _ in range(20):
            code, page = net.ask(f"/v1/lanes/london/frankfurt/messages{cursor[0]}")
            if code in (409, 410):
                cursor[0] = ""
                continue  # As for a cursor of notices.
            need(code == 200, page)
            if not page["items"]:
                return
            read.extend(bytes.fromhex(it["body"]["data"]).decode() for it in page["items"])
            cursor[0] = f"?after={page['next']}"

    def pay(marks):
        return net.send(0, 7, *[dict(dst=1, to="9", amount=100, mark=it) for it in marks])

    CONTROL or net.backup(0, "backup")
    pay([f"old-{n}" for n in range(30)])
    need(net.drained(), "the lanes")
    follow()
    CONTROL and net.backup(0, "backup")
    net.send(1, 7, dict(dst=0, to="9", amount=1, mark="back"))
    need(net.drained(), "the lanes")
    net.lose_and_restore(0, "backup")
    net.recover(0)
    follow()
    new = [f"new-{n}" for n in range(30)]
    for it in new:
        pay([it])
        follow()
    missed = [it for it in new if it not in read]
    return [
        f"the reader polled after each of 30 new payments, got no error, and missed {len(missed)} "
        "of them"
    ] * bool(missed)


main(play)
