"""P138 to P150: a chain pays and is paid while its sealers, the validators and the relayer fail.

`under_faults.py [SEED]` needs anvil on the PATH.
"""

import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from traffic import CHAIN, DATABASE, NOBODY, REFERENCE, Traffic

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from load import Faults
from ops import main, say, until

SEALERS = [f"ledger/{CHAIN}/{it}" for it in range(4)]
VICTIMS = rf"ledger/{CHAIN}/\d|validator/\d|relayer/0"


def start(net, seed):
    net.start("--kinds", "evm,reference,postgres", ledgers=3, validators=5)
    return Traffic(net, seed)


def empty(net, *nodes):
    net.run("nodes", "stop", *nodes)
    for it in nodes:
        shutil.rmtree(net.host / "data" / it.replace("/", "-"))
    net.run("nodes", "start", *nodes)


def pause(net, seconds, *nodes):
    pids = [net.pid(it) for it in nodes]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def kill(net, *nodes):
    for pid in [net.pid(it) for it in nodes]:
        os.kill(pid, signal.SIGKILL)


def at_random(net, seed):
    faults = Faults(net, VICTIMS, seed)
    time.sleep(30)
    faults.stop()


def change_beside_crashes(net, sealers):
    net.change("--remove", "validator/4")
    kill(net, *sealers, "relayer/0")


def finish(net, traffic, closed=()):
    """Checks the record. Sealers stop the lanes from the `closed` peers, once drained."""
    traffic.stop()
    yield from traffic.check()
    stopped = {it["source"] for it in traffic.chain.events("LaneStopped")}
    if stopped - set(closed) or net.json("evidence", "list")["evidence"]:
        yield "P64: a lane was stopped, or somebody was accused"
    if not until(lambda: net.run("positions", check=False).returncode == 0, 60):
        yield f"P62: {net.show('positions').stdout}"
    for ends in (CHAIN, REFERENCE), (CHAIN, DATABASE), (REFERENCE, CHAIN), (DATABASE, CHAIN):
        lane = traffic.lane(*ends)
        for it in lane[0], lane[-1], *[it for it in lane if it.payee is NOBODY][:1]:
            for flags in (), ("--from-source",):
                file = f"{it.id().replace('/', '-')}-{len(flags)}.proof"
                command = ("proof", it.id(), "-o", file, *flags)
                until(lambda words=command: net.run(*words, check=False).returncode == 0, 30)
                done, is_refused = net.run("verify", file, check=False), it.payee is NOBODY
                # A source's word is never shown as a delivery.
                code = 3 if flags or is_refused else 0
                if (done.returncode, "recipient is unknown" in done.stdout) != (code, is_refused):
                    yield f"P51: {it}: {done.stdout}{done.stderr}"


def play(net):
    seed = int(sys.argv[1]) if sys.argv[1:] else 1
    traffic, draw = start(net, seed), random.Random(seed)
    faults = {
        "kills and pauses": lambda: at_random(net, seed),
        "an empty sealer and validator": lambda: empty(net, draw.choice(SEALERS), "validator/1"),
        "two paused sealers": lambda: pause(net, 6, *draw.sample(SEALERS, 2)),
        "a change beside crashes": lambda: change_beside_crashes(net, draw.sample(SEALERS, 2)),
        "a halted chain": lambda: pause(net, 12, f"chain/{CHAIN}"),
        "four empty sealers": lambda: empty(net, *SEALERS),
        "a crash of all": lambda: kill(net, *SEALERS, "validator/0", "validator/2", "relayer/0"),
    }
    for name, fault in faults.items():
        say(name)
        fault()
        if not traffic.await_deliveries():
            yield f"P18: the lanes stand after {name}: {net.show('health').stdout}"
            return
    yield from finish(net, traffic)


if __name__ == "__main__":
    main(lambda net: list(play(net)))
