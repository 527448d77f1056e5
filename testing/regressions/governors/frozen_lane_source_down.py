# test: a_frozen_lanes_silent_source_is_not_taken_for_two_silent_ledgers
#   bug: governors-101
"""governors-101: on a frozen lane whose source is down, the gateway says that neither ledger answers, although the destination does.

--control: the lane is not frozen."""

from ops import CONTROL, http, main, need, say, until


def play(net):
    net.start()
    need(net.pays("london", "frankfurt", 120), "a payment")
    if not CONTROL:
        forger = net.attacker("relayer", 9, "forge", range(3))
        is_frozen = lambda: any(it["source"] == 0 and it["frozen"] for it in net.json("lanes", check=False).get("lanes", []))
        need(until(lambda: net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 1, check=False) and is_frozen(), 120), "the freeze")
        forger.kill()
    net.run("nodes", "stop", "ledger/0/0..3")
    ask = lambda: http(f"{net.url}/v1/messages/0/1/0")[1]
    answer = until(lambda: "stage" in (it := ask()) and it, 60) or ask()
    need(net.money("frankfurt/99"), "frankfurt answers")
    say(str(answer)[:300])
    return ["the gateway gives no true stage, although the destination answers"] * (answer.get("stage") != ("applied" if CONTROL else "unknown"))


main(play)
