# soak: a_chains_lanes_move_soon_after_each_fault_of_its_node
"""The sealers' node loses, delays, refuses and limits requests under load: `unruly_node.py [SEED]`.

After each fault every lane to and from the chain must move within 10 s and two blocks.
At the end the chain's logs must hold each payment once.
"""

import contextlib
import json
import random
import sys
import threading
import time

from node_proxy import intercept
from traffic import CHAIN, Traffic
from under_faults import SEALERS, finish

# isort: split
from ops import main, need, say, until

FAULT_S = 6
RECOVERY_S = 10 + 2
GWEI = 10**9
SEND = "eth_sendRawTransaction"
PASS, HANG_UP = True, False


def refusal(request):
    """No node uses these words, so nothing can depend on them."""
    return {"jsonrpc": "2.0", "id": request["id"], "error": {"code": -32000, "message": "no"}}


def answer(request, result):
    return {"jsonrpc": "2.0", "id": request["id"], "result": result}


def transaction_bytes(request):
    return len(request["params"][0]) // 2 if request["method"] == SEND else 0


def faults(chain, draw):
    """Each is a rule for one request, as `intercept` takes it."""
    allowance, lock = {}, threading.Lock()

    def lose_requests(_):
        return draw.random() < 0.7

    def lose_transactions(request):
        return 502 if request["method"] == SEND else PASS

    def swallow_transactions(request):
        return answer(request, "0x" + "11" * 32) if request["method"] == SEND else PASS

    def lose_replies(request):
        if request["method"] != SEND:
            return PASS
        with contextlib.suppress(RuntimeError):
            chain.ask(SEND, *request["params"])
        return draw.choice([HANG_UP, 504, refusal(request)])

    def delay(_):
        time.sleep(draw.uniform(0, 2))
        return PASS

    def refuse_transactions(request):
        return refusal(request) if request["method"] == SEND else PASS

    def limit_sizes(request):
        return draw.choice([413, 502]) if transaction_bytes(request) > 1500 else PASS

    def limit_the_rate(_):
        with lock:
            second = int(time.monotonic())
            allowance[second] = allowance.get(second, 20) - 1
            return PASS if allowance[second] >= 0 else 429

    def change_prices(request):
        is_price = request["method"] == "eth_gasPrice"
        return answer(request, hex(draw.choice([0, GWEI, 10**6 * GWEI]))) if is_price else PASS

    def change_the_limit_of_gas(request):
        if request["method"] != "eth_getBlockByNumber":
            return PASS
        block = chain.ask(request["method"], *request["params"])
        return answer(
            request, block and {**block, "gasLimit": hex(draw.choice([1, 3, 300]) * 10**6)}
        )

    def empty_the_pool(request):
        if request["method"] != SEND:
            return PASS
        try:
            sent = chain.ask(SEND, *request["params"])
            chain.ask("anvil_dropTransaction", sent)
        except RuntimeError:
            return refusal(request)
        return answer(request, sent)

    return [
        lose_requests,
        lose_transactions,
        swallow_transactions,
        lose_replies,
        delay,
        refuse_transactions,
        limit_sizes,
        limit_the_rate,
        change_prices,
        change_the_limit_of_gas,
        empty_the_pool,
    ]


def applied(net):
    lanes = net.json("lanes", check=False).get("lanes", [])
    own = (it for it in lanes if CHAIN in (it["source"], it["destination"]))
    return {(it["source"], it["destination"]): it["applied"] or 0 for it in own}


def standing_lanes(net):
    """The lanes that apply nothing new in time."""
    began = time.monotonic()
    before = until(lambda: (it := applied(net)) and all(it.values()) and it, RECOVERY_S)
    standing = set(before or ["all"])
    while before and standing and time.monotonic() < began + RECOVERY_S:
        time.sleep(0.2)
        standing -= {lane for lane, count in applied(net).items() if count > before[lane]}
    say(f"after {time.monotonic() - began:.1f} s, {len(standing)} lanes stand")
    return standing


def play(net):
    seed = int(sys.argv[1]) if sys.argv[1:] else 1
    net.start("--kinds", "evm,reference,postgres", ledgers=3)
    # The clients keep the chain's own address, so only the sealers meet the faults.
    traffic, draw, rules = Traffic(net, seed), random.Random(seed), [lambda _: PASS]
    chain, asked = traffic.chain, threading.Event()
    net.run("nodes", "stop", *SEALERS)
    intercept(net, chain, lambda body: asked.set() or rules[-1](json.loads(body)))
    net.run("nodes", "start", *SEALERS)
    need(asked.wait(120), "the sealers' first request")
    need(traffic.await_deliveries(), "the load")
    plan = faults(chain, draw)
    draw.shuffle(plan)
    for fault in plan:
        say(fault.__name__)
        rules.append(fault)
        time.sleep(FAULT_S)
        rules.pop()
        if standing := standing_lanes(net):
            net.show("health")
            yield f"the lanes {standing} stand {RECOVERY_S} s after {fault.__name__}"
            return
    yield from finish(net, traffic)


main(lambda net: list(play(net)))
