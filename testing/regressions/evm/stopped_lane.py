# test: health_and_status_show_a_lane_that_a_chains_owner_has_stopped
"""A chain's owner stops a lane, as evm-actions.md describes. It needs anvil."""

from chain import Chain, encode
from fixture import Network, expect, main, until, within


def check():
    net = Network.local("evm,reference", replicas=1)
    chain = Chain(net, 0)
    data = chain.hash("stop(uint16,uint32)")[:10] + encode(1, 0).hex()
    call = {"from": chain.shown["owner"], "to": chain.shown["council"], "data": data}
    chain.ask("eth_sendTransaction", {**call, "gas": hex(10**6), "gasPrice": "0x0"})
    until("the stop", lambda: chain.events("LaneStopped"))

    def shows_it(*words, code):
        done = net.run(*words, check=False)
        return done.code == code and "have stopped it" in done.text

    expect(within(120, lambda: shows_it("health", code=1)), "`health` shows no stop")
    message = net.pay("frankfurt/1", "london/1", 5)
    expect(within(120, lambda: shows_it("status", message, code=0)), "`status` shows no stop")


main(check)
