# test: heavy::stolen_keys_of_each_kind_are_replaced_under_load_by_their_runbook
#   arguments: stolen
# test: heavy::lost_keys_of_each_kind_are_replaced_under_load_by_their_runbook
#   arguments: lost
# test: heavy::a_revised_ledger_is_recovered_with_its_new_keys_and_refuses_a_backup_from_before
#   arguments: restored
"""Replaces keys by docs/operating/keys.md: `keys.py stolen|lost|restored`."""

import json
import shutil
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from fixture import Disks
from load import Load
from nacl.signing import SigningKey
from ops import HARNESS, NAMES, Ops, main, need, until
from runbook import blocks
from tidewater import SignedHeader
from tidewater.conflict import Attestation
from tidewater.ed25519 import Approval

sys.path.append(str(Path(__file__).resolve().parents[1] / "stall"))
from lib import Client, nested

Bugs = Iterator[str]
LONDON, FRANKFURT, NEW_YORK = range(3)
REPLICAS, AGENT = [f"ledger/0/{it}" for it in range(4)], "ledger/2/0"
MAKE, SIGN = "1. Make the new keys", "2. Propose and sign"
ENDORSE, CHECK, LOST = "3. Have it endorsed", "4. Check it", "If a key was lost"
OVERLAP_S = 30  # For so long after a revision, replicas take certificates of the old keys.


def key_of(net: Ops, node: str) -> Path:
    config = tomllib.loads((net.host / f"{node.replace('/', '-')}.toml").read_text())
    return net.host / config["key"]


def read_keys(net: Ops, nodes: Sequence[str]) -> list[SigningKey]:
    return [SigningKey(bytes.fromhex(key_of(net, it).read_text().split()[1])) for it in nodes]


def commands(section: str, **words: object) -> list[list[str]]:
    return [line.split()[1:] for block in blocks("keys.md", section, **words) for line in block]


def propose(net: Ops, file: str, ledger: int, nodes: Sequence[str], seats: Sequence[int]) -> None:
    """Makes new keys for these nodes and governors, and writes the revision."""
    changes = []
    for node in nodes:
        key = net.json(*commands(MAKE, NODE_KEY=key_of(net, node))[0])["public_key"]
        changes.append(f"--agent {key}" if node == AGENT else f"--replica {node[-1]}={key}")
    for seat in seats:
        key = net.json(*commands(MAKE, NEW_GOVERNOR_KEY=f"{file}.{seat}.key")[1])["public_key"]
        changes.append(f"--governor {seat}={key}")
    for it in commands(SIGN, LEDGER=NAMES[ledger], REVISION=file, CHANGES=" ".join(changes))[:2]:
        need(net.show(*it).returncode == 0, it)


def sign(net: Ops, file: str, ledger: int, seats: Sequence[int]) -> None:
    for signer in 0, 1:
        for it in commands(SIGN, REVISION=file, GOVERNOR_KEY=net.key(ledger, signer))[2:4]:
            net.run(*it)
    for seat in seats:
        net.run(*commands(SIGN, REVISION=file, NEW_GOVERNOR_KEY=f"{file}.{seat}.key")[4])


def endorse(net: Ops, *files: str) -> None:
    words = {"PROPOSAL": f"{files[0]}.proposal", "REVISION": " ".join(files)}
    need(net.show(*commands(ENDORSE, **words)[0]).returncode == 0, "the proposal")
    for member in range(3):
        net.run(*commands(ENDORSE, VOTE_KEY=net.vote_key(member), **words)[1])
    for file in files:
        need(net.show(*commands(CHECK, REVISION=file)[0]).returncode == 0, f"{file} everywhere")


def seat_governors(net: Ops, file: str, seats: Sequence[int]) -> None:
    """Puts london's new governors' keys where the other scripts' helpers look for them."""
    for seat in seats:
        shutil.copy(net.root / f"{file}.{seat}.key", net.key(LONDON, seat))


def refuses(net: Ops, words: str, *command: object) -> Bugs:
    before = {it: it.read_bytes() for it in net.root.glob("*.toml")}
    done = net.show(*command)
    if done.returncode == 0 or words not in done.stderr:
        yield f"{command} did not fail with `{words}`"
    if before != {it: it.read_bytes() for it in net.root.glob("*.toml")}:
        yield f"{command} changed a file"


def submit_fork(net: Ops, ledger: int, keys: Sequence[SigningKey]) -> str:
    """Shows frankfurt two headers of `ledger` at one height, and returns why it refuses them."""
    address = {it["name"]: it["listen"] for it in net.json("nodes")["nodes"]}
    newest = Client(address[f"ledger/{ledger}/0"]).call("Relay/LatestHeader")[1][0]
    header, evidence = SignedHeader.from_standalone(newest).header, b"\3"
    for it in header, replace(header, parent=bytes(32)):
        signed = enumerate(key.sign(it.digest()).signature for key in keys)
        signatures = tuple(Approval(*pair) for pair in signed)
        evidence += bytes(Attestation(SignedHeader(it, 0, signatures)))
    evidence += b"\0\0"  # The conflict is `SameHeight`, and there is no committee.
    submission = b"\xff\0\2" + len(evidence).to_bytes(4) + evidence
    reply = Client(address["ledger/1/0"]).call("Relay/Submit", nested(2, submission))
    return b"".join(reply.get(3, [])).decode()


def is_whole(net: Ops, *flags: str) -> bool:
    health = net.run(*commands(CHECK)[1], "--json", *flags, check=False)
    ledgers = json.loads(health.stdout).get("ledgers", [])
    return health.returncode == 0 and all(it["live"] and not it["not_ready"] for it in ledgers)


def pay(net: Ops, source: str, destination: str) -> str:
    ends = ["--from", f"{source}/1", "--to", f"{destination}/1"]
    return net.json("send", "transfer", *ends, "--amount", 1, "--wait", "--timeout", 120)["message"]


def start(net: Ops) -> tuple[Load, list[str]]:
    """Starts the network and its load, and saves proofs that london and new-york have signed."""
    net.start("--kinds", "reference,reference,postgres", ledgers=3)
    messages = [pay(net, "frankfurt", it) for it in ("london", "new-york")]
    for index, message in enumerate(messages):
        net.run("proof", message, "-o", f"old-{index}.proof")
    return Load(net, [LONDON, FRANKFURT], pause=0.5, seconds=800), messages


def finish(net: Ops, load: Load, messages: Sequence[str]) -> Bugs:
    (net.root / "stranger").mkdir()
    shutil.copy(net.dir / "network.toml", net.root / "stranger")
    for index, message in enumerate(messages):
        net.run("proof", message, "-o", f"new-{index}.proof")
        net.run("verify", f"new-{index}.proof", "--dir", "stranger")
        for file, expected in (f"old-{index}.proof", True), (f"new-{index}.proof", False):
            if net.json("verify", file)["rests_on_retired_key"] != expected:
                yield f"`verify` is wrong about the keys of {file}"
    if not until(lambda: is_whole(net, "--dir", "stranger"), 120):
        yield "a command with only the first network file does not find every node"
    pay(net, "london", "new-york")
    opening = net.money("london/2")
    net.run("send", "transfer", "--from", "london/2", "--to", "new-york/nobody", "--amount", 1)
    if not until(lambda: net.money("london/2") == opening, 120):
        yield "no refund comes from new-york"
    need(load.sent, "the load")
    yield from load.check()
    if subprocess.run([HARNESS, "audit"], cwd=net.root, check=False).returncode != 0:
        yield "the audit fails"


def stolen(net: Ops) -> Bugs:
    load, messages = start(net)
    loot = {LONDON: read_keys(net, REPLICAS), NEW_YORK: read_keys(net, [AGENT])}
    propose(net, "thief.toml", LONDON, [], [0, 1])
    sign(net, "thief.toml", LONDON, [0, 1])
    shutil.copytree(net.dir, net.root / "thief", ignore=shutil.ignore_patterns("hosts"))

    propose(net, "london.toml", LONDON, REPLICAS, [0, 1])
    signing = ["london.toml", "--key", net.key(FRANKFURT, 0)]
    proposing = ["committee", "propose", "wrong.toml", "--revision"]
    yield from refuses(net, "not the key of a current governor", "keys", "sign", *signing)
    yield from refuses(net, "names no governor", "keys", "accept", *signing)
    sign(net, "london.toml", LONDON, [0])
    yield from refuses(net, "not fully signed", *proposing, "london.toml")
    sign(net, "london.toml", LONDON, [1])
    yield from refuses(net, "no endorsement", "keys", "submit", "london.toml")
    propose(net, "new-york.toml", NEW_YORK, [AGENT], [])
    sign(net, "new-york.toml", NEW_YORK, [])

    net.run("nodes", "stop", REPLICAS[3])
    endorse(net, "london.toml", "new-york.toml")
    revised_at = time.time()
    pay(net, "london", "new-york")
    yield from refuses(net, "has reached revision 1 already", *proposing, "thief.toml")
    pausing = ["limits", "pause", "frankfurt/london", *net.governors(LONDON)]
    yield from refuses(net, "governor", *pausing, "--dir", "thief")
    for ledger, keys in loot.items():
        if "keys of revision 0" not in (said := submit_fork(net, ledger, keys)):
            yield f"frankfurt answers `{said}` to a fork by the retired keys of {NAMES[ledger]}"
    seat_governors(net, "london.toml", [0, 1])
    net.run(*pausing)
    net.run("limits", "resume", *pausing[2:])

    # The replica that missed the revision must fetch blocks of the old keys, and is then needed.
    time.sleep(max(0, revised_at + OVERLAP_S + 1 - time.time()))
    net.run("nodes", "stop", REPLICAS[2])
    net.run("nodes", "start", REPLICAS[3])
    pay(net, "london", "frankfurt")
    shutil.rmtree(net.host / "data/ledger-0-2")
    net.run("nodes", "start", REPLICAS[2])
    yield from finish(net, load, messages)

    submit_fork(net, NEW_YORK, read_keys(net, [AGENT]))
    if not until(lambda: "fork" in net.run("evidence", "list", check=False).stdout, 60):
        yield "the same fork by the current key is not recorded"


def lost(net: Ops) -> Bugs:
    load, messages = start(net)
    victims = [*REPLICAS[:2], AGENT]
    net.run("nodes", "stop", *victims)
    for key in net.key(LONDON, 2), *(key_of(net, it) for it in victims):
        key.unlink()
    propose(net, "london.toml", LONDON, REPLICAS[:2], [2])
    sign(net, "london.toml", LONDON, [2])
    propose(net, "new-york.toml", NEW_YORK, [AGENT], [])
    sign(net, "new-york.toml", NEW_YORK, [])
    Path(commands(LOST, NODE_KEY=key_of(net, AGENT))[1][0]).touch()
    for node in victims:
        net.run(*commands(LOST, NODE=node)[0])
    endorse(net, "london.toml", "new-york.toml")
    net.run("nodes", "stop", AGENT, "validator/0", "relayer/0")
    net.run("nodes", "start", AGENT, "validator/0", "relayer/0")
    pay(net, "frankfurt", "new-york")
    yield from finish(net, load, messages)


def restored(net: Ops) -> Bugs:
    def insist(*args: object) -> object:
        return until(lambda: net.run(*args, check=False).returncode == 0, 90) or net.run(*args)

    net.start("--recovery-delay", 0)
    pay(net, "london", "frankfurt")
    net.backup(LONDON, "backup")
    propose(net, "london.toml", LONDON, REPLICAS[:2], [0, 1])
    sign(net, "london.toml", LONDON, [0, 1])
    endorse(net, "london.toml")
    need(net.settled(), "the handover")
    seat_governors(net, "london.toml", [0, 1])

    insist("recovery", "propose", "plan.toml")
    net.order("plan.toml", LONDON, run=insist)
    net.adopt("plan.toml", FRANKFURT, "london", run=insist)
    pay(net, "london", "frankfurt")

    # Everybody who signed that recovery, and the first header of its era, is retired in turn.
    propose(net, "again.toml", LONDON, REPLICAS[1:], [0, 1])
    sign(net, "again.toml", LONDON, [0, 1])
    endorse(net, "again.toml")
    net.run("nodes", "stop", "validator/0..1", "relayer/0")
    net.run("nodes", "start", "validator/0..1", "relayer/0")
    for ends in ("london", "frankfurt"), ("frankfurt", "london"):
        net.run("proof", pay(net, *ends), "-o", f"{ends[0]}.proof")
        if net.json("verify", f"{ends[0]}.proof")["revisions"]["london"] != 2:
            yield "a new proof does not rest on the newest keys"

    net.restore(LONDON, "backup")
    Disks(net.root, LONDON).expect_refusal()


if __name__ == "__main__":
    main(lambda net: list({"stolen": stolen, "lost": lost, "restored": restored}[sys.argv[1]](net)))
