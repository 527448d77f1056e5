# test: a_ledger_takes_a_revision_of_which_everybody_else_hears_first
#   arguments: unheard
# test: a_revision_that_would_void_a_recovery_is_refused
#   arguments: overtaken
# test: a_silent_ledgers_recovery_is_kept_on_its_peers_word_or_confirmed_afterwards
#   arguments: silent
# test: a_served_receipt_verifies_after_a_revision
#   arguments: receipt
# test: python_takes_a_receipt_of_rules_1_that_new_keys_have_signed
#   arguments: switched
#   bug: old-receipt-new-keys
# test: heavy::a_forked_ledger_is_revised_and_recovered_and_its_evidence_still_verifies
#   arguments: frozen
"""Revises london's keys beside another event: `revision_and_recovery.py CASE`."""

import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import first_rules
from load import Faults, Load
from nacl.signing import SigningKey
from ops import CONTROL, HARNESS, main, need, until
from runbook import blocks
from tidewater import Client, Key, Notice, Order, SignedHeader, VerifyError, reported_genesis
from tidewater.conflict import Attestation
from tidewater.ed25519 import Approval
from tidewater.encoding import encode
from tidewater.transaction import Send

sys.path.append(str(Path(__file__).resolve().parents[1] / "stall"))
import lib

LONDON, FRANKFURT, MADRID = range(3)
REPLICAS, REVISION = "ledger/0/0..3", "revision.toml"
VOID = "If a revision meets a recovery"


def insist(net, *words):
    return until(lambda: net.run(*words, check=False).returncode == 0, 90) or net.run(*words)


def replica_key(net, index):
    return net.host / f"keys/ledger-0-{index}.identity.key"


def sign_revision(net, replicas=(), seats=()):
    def new_key(index, file):
        return f"{index}={net.json('keys', 'new', file)['public_key']}"

    changes = []
    for index in replicas:
        changes += ["--replica", new_key(index, f"{replica_key(net, index)}.next")]
    for seat in seats:
        changes += ["--governor", new_key(seat, f"{seat}.key")]
    net.run("keys", "propose", REVISION, "--ledger", "london", *changes)
    net.run("keys", "sign", REVISION, *net.governors(LONDON))
    for seat in seats:
        net.run("keys", "accept", REVISION, "--key", f"{seat}.key")


def revise(net, replicas=(), seats=()):
    sign_revision(net, replicas, seats)
    net.change("--revision", REVISION, name="change.toml")
    net.run("keys", "submit", REVISION, "--timeout", 120)
    need(until(lambda: not any(net.host.glob("keys/*.next")), 120), "the new keys")
    (net.root / REVISION).rename(net.root / "endorsed.toml")
    (net.root / "change.toml").unlink()
    for seat in seats:
        shutil.move(net.root / f"{seat}.key", net.key(LONDON, seat))


def recover(net):
    insist(net, "recovery", "propose", "plan.toml")
    net.order("plan.toml", LONDON, run=partial(insist, net))
    net.adopt("plan.toml", FRANKFURT, "london", run=partial(insist, net))


def check_lanes(net, when):
    if not (net.pays("london", "frankfurt", 60) and net.pays("frankfurt", "london", 60)):
        yield f"the lanes stand {when}: {net.show('health').stdout}"


def notices(count, size):
    return Send((Order(FRANKFURT, b"39", None, Notice(bytes(size))),) * count)


def unheard(net):
    """Everybody else learns of the revision before london does."""
    net.start()
    sign_revision(net, replicas=range(4))
    net.run("nodes", "stop", "relayer/0")
    net.change("--revision", REVISION)
    net.run("keys", "submit", REVISION, "--timeout", 2, check=False)
    net.run("nodes", "start", "relayer/0")
    if net.show("keys", "submit", REVISION, "--timeout", 90).returncode != 0:
        yield "london never hears of its revision"


def overtaken(net):
    """A recovery comes between the signing of a revision of governors and its endorsement."""
    net.start("--recovery-delay", 0)
    sign_revision(net, seats=[0])
    recover(net)
    need(net.pays("london", "frankfurt", 120), "the recovery")
    proposed = net.show("committee", "propose", "stale.toml", "--revision", REVISION)
    if proposed.returncode != 0:
        need("recover" in proposed.stderr, "the reason for the refusal")
        return
    net.change("--revision", REVISION)
    net.run("keys", "submit", REVISION, "--timeout", 15, check=False)
    for verb in "stop", "start":
        net.run("nodes", verb, "validator/0..1", "relayer/0")
    yield from check_lanes(net, "after the revision")


def silent(net):
    """London has had a recovery, and does not answer while its governors are revised."""
    net.start("--recovery-delay", 0)
    sign_revision(net, seats=[0])
    recover(net)
    need(net.pays("london", "frankfurt", 120), "the recovery")

    def proposal(*words):
        (net.root / "draft.toml").unlink(missing_ok=True)
        return net.json(*words, check=False)

    net.run("nodes", "stop", REPLICAS)
    fresh = "keys", "propose", "draft.toml", "--ledger", "london", "--remove-governor", 0
    if not until(lambda: int(proposal(*fresh)["terms"]["recovery"], 16), 90):
        yield "a new revision does not name the recovery that frankfurt has adopted"
    stale = "committee", "propose", "draft.toml", "--revision", REVISION
    if not until(lambda: "would void" in proposal(*stale).get("error", ""), 90):
        yield "a revision that voids that recovery is proposed"

    # Nobody shows the recovery now, just as if it took effect after the last approval.
    net.run("nodes", "stop", "ledger/1/0..3")
    net.run("committee", "propose", "stale.toml", "--revision", REVISION)
    net.run("committee", "approve", "stale.toml", "--key", *map(net.vote_key, range(4)))
    shutil.move(net.root / "0.key", net.key(LONDON, 0))
    net.run("nodes", "start", "ledger/0..1/0..3")
    submit = partial(net.show, "keys", "submit", REVISION)
    if not until(lambda: "--confirm-recovery" in submit().stderr, 180):
        yield "nobody is told that the recovery is void"
    ((line,),) = blocks("keys.md", VOID, REVISION="second.toml", LEDGER="london")
    insist(net, *line.split()[1:])
    insist(net, "keys", "sign", "second.toml", *net.governors(LONDON))
    net.change("--revision", "second.toml")
    insist(net, "keys", "submit", "second.toml")
    for verb in "stop", "start":
        net.run("nodes", verb, "validator/0..1", "relayer/0")
    yield from check_lanes(net, "after the second revision")


def disaster(net):
    """The disks and the keys are lost together, so the revision comes before the restore."""
    net.start()
    net.run("send", "transfer", "--from", "0/1", "--to", "1/1", "--amount", 7, "--wait")
    before = net.money("0/1"), net.money("1/1")
    net.run("nodes", "stop", REPLICAS)
    net.run("backup", "cold", "--ledger", "london", check=False)
    for index in range(4):
        replica_key(net, index).unlink()
        shutil.rmtree(net.host / f"data/ledger-0-{index}")
    sign_revision(net, replicas=range(4), seats=[0])
    net.change("--revision", REVISION)
    shutil.copy(net.root / "0.key", net.key(LONDON, 0))
    net.run("restore", "cold", "--ledger", "london")
    net.run("nodes", "start", REPLICAS)
    insist(net, "vouch", "--ledger", "london")
    yield from check_lanes(net, "after the restore")
    if (net.money("0/1"), net.money("1/1")) != before:
        yield "the balances have changed"


def lone(net):
    """One replica restores the others, from a backup that was made just after a revision."""

    def have_snapshots():
        return len({it.parent for it in net.host.glob("data/ledger-0-*/store/snapshot-*")}) == 4

    net.start("snapshot_ms = 1000", retention=2)
    with Client(net.url, reported_genesis(net.url)) as client:
        account = client.faucet("london", Key.generate())
        while any(net.host.glob("data/ledger-0-*/store/blocks-0-1-*")):
            client.execute(account, notices(12, 16_000))
    need(net.pays("london", "frankfurt", 120), "the drain")
    revise(net, replicas=[] if CONTROL else range(3), seats=[2])
    need(net.pays("london", "frankfurt", 120), "a payment under the new keys")
    insist(net, "backup", "backup", "--ledger", "london")
    net.run("nodes", "stop", REPLICAS)
    for folder in net.host.glob("data/ledger-0-*"):
        shutil.rmtree(folder)
    net.run("restore", "backup", "--ledger", "london")
    for index in 1, 2, 3:
        shutil.rmtree(net.host / f"data/ledger-0-{index}")
    net.run("nodes", "start", REPLICAS)
    if not until(have_snapshots, 60):
        yield "the empty replicas take no snapshot"


def receipt(net):
    """A receipt, saved as the gateway serves it, is a file for `verify`."""
    net.start()
    with Client(net.url, reported_genesis(net.url)) as client:
        account = client.faucet("london", Key.generate())
        revise(net, replicas=range(3))
        need(net.settled(), "the handovers")
        saved = client.receipt(client.sign(account, notices(1, 1)))

    def is_accepted(receipt, *flags):
        (net.root / "receipt").write_bytes(encode(receipt))
        said = net.json("verify", "receipt", *flags, check=False)
        print(said)
        return (said.get("outcome"), said.get("revisions")) == ("accepted", {"london": 1})

    for number in 1, 0, 2:
        claimed = replace(saved.signed_header, revision=number)
        if not is_accepted(replace(saved, signed_header=claimed)):
            yield f"`verify` refuses a true receipt that claims the revision {number}"
    (net.root / "stranger").mkdir()
    shutil.copy(net.dir / "network.toml", net.root / "stranger")
    if is_accepted(saved, "--network", "stranger/network.toml"):
        yield "`verify --network` has asked the network"
    if not until(lambda: is_accepted(saved, "--dir", "stranger"), 60):
        yield "`verify` refuses a true receipt in a folder that has not seen the revision"

    net.down()
    for words in (
        ("submit", "endorsed.toml", "--timeout", 0),
        ("list", "london"),
        ("propose", "rival.toml", "--ledger", "london", "--remove-governor", 0),
        ("sign", "endorsed.toml", *net.governors(LONDON)),
    ):
        if "cannot tell" not in net.show("keys", *words).stderr:
            yield f"`keys {words[0]}` takes silence to mean that no revision is endorsed"


def switched(net):
    """New keys sign a header of rules 1 again, whose form cannot name their revision."""
    first_rules.start(net, ["reference", "reference"])
    need(first_rules.announce(net, 1, 0), "a message")
    net.change("--rules", 2, name="switch.toml")
    need(net.settled(), "the switch")
    revise(net, replicas=range(3))
    need(net.settled(), "the handovers")
    with Client(net.url, reported_genesis(net.url)) as client:
        try:
            client.wait("frankfurt/london/0")
        except VerifyError as error:
            yield f"the Python client refuses a true receipt: {error}"


def submit_fork(net):
    seeds = [bytes.fromhex(replica_key(net, it).read_text().split()[1]) for it in range(4)]
    address = {it["name"]: it["listen"] for it in net.json("nodes")["nodes"]}
    newest = lib.Client(address["ledger/0/0"]).call("Relay/LatestHeader")[1][0]
    header, evidence = SignedHeader.from_standalone(newest).header, b"\3"
    for it in header, replace(header, parent=bytes(32)):
        signed = enumerate(SigningKey(seed).sign(it.digest()).signature for seed in seeds)
        signatures = tuple(Approval(*pair) for pair in signed)
        evidence += bytes(Attestation(SignedHeader(it, 0, signatures)))
    evidence += b"\0\0"  # The conflict is `SameHeight`, and there is no committee.
    submission = b"\xff\0\2" + len(evidence).to_bytes(4) + evidence
    lib.Client(address["ledger/1/0"]).call("Relay/Submit", lib.nested(2, submission))


def frozen(net):
    """A fork freezes the lane under load. The keys are revised, and london is then recovered."""
    net.start()
    load = Load(net, range(2), pause=1)
    need(until(lambda: len(load.sent) > 50, 120), "the load")
    submit_fork(net)
    held = "london, frankfurt"
    need(until(lambda: held in net.run("evidence", "list", check=False).stdout, 120), "the fork")
    revise(net, replicas=range(3), seats=[0])
    insist(net, "recovery", "propose", "plan.toml")
    net.order("plan.toml", LONDON, run=partial(insist, net))
    net.adopt("plan.toml", FRANKFURT, "london", run=partial(insist, net))
    yield from check_lanes(net, "after the recovery")
    yield from load.check()
    with Client(net.url, reported_genesis(net.url)) as client:
        client.discover()
        try:
            need(until(lambda: list(client.retired_evidence()), 120), "the evidence")
            if list(client.convictions()):
                yield "the Python client convicts on retired keys"
        except VerifyError as error:
            yield f"the Python client refuses the recorded fork: {error}"


def drain(net):
    """Two revisions in a row, while a backlog drains and nodes are killed."""
    net.start()
    load = Load(net, range(2), pause=0.1)
    net.run("nodes", "stop", "relayer/0")
    need(until(lambda: len(load.sent) > 2000, 120), "the backlog")
    net.run("nodes", "start", "relayer/0")
    faults = Faults(net, "ledger/0/.|validator/3|relayer/0")
    revise(net, replicas=range(4))
    revise(net, replicas=range(3))
    time.sleep(8)
    faults.stop()
    yield from load.check()
    if subprocess.run([HARNESS, "audit"], cwd=net.root, check=False).returncode != 0:
        yield "the audit fails"


def private(net):
    """Only its current keys read a private ledger."""

    def read(key):
        folder = Path(tempfile.mkdtemp(dir=net.root))
        shutil.copy(net.dir / "network.toml", folder)
        shutil.copy(key, folder / "client.key")
        return net.run("balance", "london/1", "--dir", folder, check=False)

    def check(key, **changes):
        stolen = shutil.copy(key, net.root / "stolen.key")
        need(until(lambda: read(stolen).returncode == 0, 120), "a read with the first key")
        revise(net, **changes)
        if not until(lambda: read(key).returncode == 0, 120):
            yield f"the new {key.name} cannot read"
        if "not allowed to read" not in read(stolen).stderr:
            yield f"the retired {key.name} is not refused"

    net.start(cap=10**12)
    yield from check(replica_key(net, 0), replicas=range(3))
    yield from check(net.key(LONDON, 0), seats=[0])
    yield from check_lanes(net, "after the revisions")


def anchor(net):
    """A recovery removes a validator between two revisions, and a ledger then joins."""

    def adopt(ledger, source):
        def is_adopted():
            net.adopt("plan.toml", ledger, source, run=net.show)
            return net.pays(source, ledger, 10)

        need(until(is_adopted), f"the adoption of {source} by ledger {ledger}")

    net.start("recovery_delay_ms = 1000", cap=10**12, validators=5, is_open=True)
    revise(net, replicas=range(3), seats=[0])
    need(net.settled(), "the handovers")
    net.run("recovery", "propose", "plan.toml", "--remove", "validator/4")
    net.run("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, range(4)))
    for ledger in LONDON, FRANKFURT:
        net.order("plan.toml", ledger, run=partial(insist, net))
    adopt(FRANKFURT, "london")
    adopt(LONDON, "frankfurt")
    revise(net, replicas=range(3), seats=[1])
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--add-ledger", "madrid.ledger")
    for lane, owner in ("0/2", MADRID), ("2/0", LONDON):
        insist(net, "limits", "set", lane, "--asset", "EUR", "--cap", 1000, *net.governors(owner))
        insist(net, "limits", "resume", lane, *net.governors(owner))
    adopt(MADRID, "london")
    net.down()
    need(net.up(), "the restart")
    yield from check_lanes(net, "after a restart")
    for index, message in enumerate(["london/frankfurt/0", "frankfurt/london/0"]):
        net.show("proof", message, "-o", f"{index}.proof")
        if net.show("verify", f"{index}.proof").returncode != 0:
            yield f"{message} has no proof"


def moved(net):
    """Replicas that have moved get new keys, for which nobody has an address record yet."""
    net.start()
    for index in range(4):
        with socket.create_server(("127.0.0.2", 0)) as probe:
            address = f"127.0.0.2:{probe.getsockname()[1]}"
        net.run("nodes", "stop", f"ledger/0/{index}")
        config = net.host / f"ledger-0-{index}.toml"
        kept = re.sub(r"(?m)^listen = .*\n", "", config.read_text())
        config.write_text(f'{kept}listen = "{address}"\nannounce = "{address}"\n')
        net.run("nodes", "start", f"ledger/0/{index}")
        need(net.pays("london", "frankfurt", 120), "the move")
    revise(net, replicas=range(3))
    yield from check_lanes(net, "after the revision")


CASES = [unheard, overtaken, silent, disaster, lone, receipt, frozen, drain, private, anchor, moved]
CASES += [switched]
main(lambda net: list({it.__name__: it for it in CASES}[sys.argv[1]](net)))
