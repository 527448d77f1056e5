"""Runs one play: starts a network and its load, lets the faults happen, waits for rest, and takes stock."""

import asyncio
import os

from .actors.clients import Clients
from .actors.gateway_client import enquire
from .actors.public_client import call_as_strangers
from .formats import read
from .mixed.play import DEADLINE, Mixed
from .network import Network


async def perform(play, binary, folder, size, seed):
    """Leaves a record in `folder`, which says where the play was stuck if it did not end."""
    network, scene = Network(binary, folder, size), None
    network.record("began", size.timed, size.load)
    steps, deadline = (
        (play(network, seed).scenes(), DEADLINE) if play is Mixed else (scenes(play, network, seed), size.deadline)
    )
    try:
        async with asyncio.timeout(deadline):
            async for scene in steps:
                network.record("scene", scene, os.getloadavg()[0])
    except (TimeoutError, RuntimeError) as error:
        network.record("stuck", f"while {scene}: {str(error) or f'not done within {deadline} s'}")
    finally:
        network.kill(*network.processes)


async def acknowledged(link):
    """Waits until a replica knows that all that its ledger sent has been applied."""
    while True:
        if status := await link.ask("Status"):
            header = read("finality", status.finality).header
            lanes = (lane for lane in status.inbound if lane.source != header.ledger)
            if all(lane.acknowledged == header.outbound[lane.source].size for lane in lanes):
                return
        await asyncio.sleep(0.2)


async def scenes(play, network, seed):
    yield "starting"
    await network.create(play.rules)
    customers, size = Clients(network, seed), network.size
    play = play(network, customers)
    network.close_to_the_public(*play.closed())
    for name in play.cabled():
        network.lay_cable(name)
    network.start(*network.replicas, *network.validators, *network.relayers)
    for subject in (*customers.ledgers, "votes"):
        network.actor(f"watcher/{subject}", "observer", network.folder, subject)
    await asyncio.gather(*map(customers.header, customers.ledgers))
    await play.prepare()
    await asyncio.gather(*map(customers.move_in, customers.ledgers))

    async def lanes():
        headers = await asyncio.gather(*map(customers.header, customers.ledgers))
        return [
            (h.outbound[to.ledger].size, to.applied[h.ledger].size) for h in headers for to in headers if to is not h
        ]

    shape = (
        f"[network]\nledgers = {size.ledgers}\nvalidators = {size.validators}\n[traffic]\naccounts = {size.accounts}"
    )
    scenario = network.folder / "load.toml"
    scenario.write_text(f'about = "Load."\n{shape}\n[[phase]]\nname = "all"\nseconds = 300\nrate = {size.load}\n')
    network.spawn("load", network.binary, "load", scenario, "--seed", seed, "--dir", network.folder / "net")
    while sum(sent for sent, _ in await lanes()) < size.load / 2:
        await asyncio.sleep(0.2)

    yield "playing"
    trade = asyncio.create_task(customers.trade(size.errands))
    await play.run()

    yield "draining"
    trade.cancel()
    network.kill("load")
    await asyncio.gather(*customers.errands)
    while customers.probes:
        await customers.probes.pop()
    before = None
    while (now := await lanes()) != before or any(sent != applied for sent, applied in now):
        before = await asyncio.sleep(2, now)

    yield "awaiting acknowledgements"
    await asyncio.gather(*(acknowledged(link) for link in sum(customers.links, [])))

    yield "taking stock"
    stock = map(customers.take_stock, customers.ledgers)
    await asyncio.gather(enquire(network, customers), call_as_strangers(network), *stock)
    await asyncio.sleep(2)  # for the watchers to finish
    for link in sum(customers.links, []):
        link.close()
    yield "done"
