# test: heavy::stolen_and_then_lost_keys_of_sealers_are_replaced_under_load_by_their_runbook
"""Replaces sealers' keys by docs/operating/keys.md. It needs anvil on the PATH."""

import sys
from pathlib import Path

from traffic import CHAIN, Traffic
from under_faults import SEALERS, finish

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
import keys
from ops import main, need, until


def sign_revision(net, file, sealers):
    keys.propose(net, file, CHAIN, sealers, [])
    keys.sign(net, file, CHAIN, [])


def take_effect(net, file, traffic):
    keys.endorse(net, file)
    need(until(lambda: not any(net.host.glob("keys/*.next")), 120), "the new keys")
    if not traffic.await_deliveries():
        yield f"P151: the lanes stand after {file}: {net.show('health').stdout}"


def play(net):
    net.start("--kinds", "evm,reference,postgres", ledgers=3)
    traffic = Traffic(net, seed=1)
    need(traffic.await_deliveries(), "the first payments")

    loot = keys.read_keys(net, SEALERS)
    sign_revision(net, "stolen.toml", SEALERS)
    yield from take_effect(net, "stolen.toml", traffic)
    if "keys of revision 0" not in (said := keys.submit_fork(net, CHAIN, loot)):
        yield f"P152: frankfurt answers `{said}` to a fork by the retired keys"

    # Two of four leave no quorum.
    victims = SEALERS[:2]
    net.run("nodes", "stop", *victims)
    for it in victims:
        keys.key_of(net, it).unlink()
        (net.host / "data" / it.replace("/", "-") / "sealer.store").unlink()
    sign_revision(net, "lost.toml", victims)
    for it in victims:
        net.run(*keys.commands(keys.LOST, NODE=it)[0])
    yield from take_effect(net, "lost.toml", traffic)
    yield from finish(net, traffic)


main(lambda net: list(play(net)))
