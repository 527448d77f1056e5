"""What `network.toml` says. It is the only thing that the checker takes on faith."""

import tomllib
from collections import namedtuple
from decimal import Decimal
from struct import pack

from .committees import LIMITS_OF_A_KIND, Asset, Committee, Entry, Member, Register, register_bytes, signers_bytes
from .formats import read
from .hashing import tagged

Genesis = namedtuple(
    "Genesis",
    "network committee register min_committee ledgers may_grow assets opening_balance peers limits units",
    defaults=[None] * 5,
)
Ledger = namedtuple("Ledger", "replicas governors governor_quorum accounts")
Peer = namedtuple("Peer", "name address identity")


def entry_of(ledger, told, file):
    """A ledger's entry in the register."""
    kind = ["reference", "connector"].index(told["kind"])
    limits = told.get("max_clock_skew_ms", file["parameters"]["max_clock_skew_ms"]), told["max_payload"]
    if file.get("rules", 1) > 1:
        usual = zip(("max_fuel", "max_unconfirmed", "window_ms", "prompt_acks"), LIMITS_OF_A_KIND[kind])
        limits += tuple(told.get("limits", {}).get(*pair) for pair in usual)
    return Entry(told["name"], kind, tuple(ledger.replicas), tuple(ledger.governors), ledger.governor_quorum, limits)


def decode(data):
    """From the bytes that a gateway or the vectors give. Ledgers may join such a network."""
    network, committee, register, least = read("genesis", data)
    return Genesis(network, committee, register, least, register.ledgers, may_grow=True)


def load(path):
    file, unhex = tomllib.loads(path.read_text()), bytes.fromhex
    peers = [Peer(v["name"], v["address"], unhex(v["identity"])) for v in file["validators"]]
    members = tuple(
        Member(unhex(v["key"]), unhex(v["batch_key"]), unhex(v["possession"]), peer.identity)
        for peer, v in zip(peers, file["validators"])
    )
    ledgers = []
    for number, ledger in enumerate(file["ledgers"]):
        keys = [unhex(replica["identity"]) for replica in ledger["replicas"]]
        peers += [Peer(f"ledger/{number}/{i}", r["address"], keys[i]) for i, r in enumerate(ledger["replicas"])]
        ledgers.append(Ledger(keys, [*map(unhex, ledger["governors"])], ledger["governor_quorum"], ledger["accounts"]))
    rules = file["parameters"]
    minimum = rules.get("min_committee", (len(members) - 1) // 3 * 3 + 1)
    entries = tuple(entry_of(*pair, file) for pair in zip(ledgers, file["ledgers"]))
    register = Register(entries, tuple(Asset(it["name"], it.get("home", 0xFFFF), it["decimals"]) for it in file["assets"]))
    numbers = pack(">HQQ", minimum, rules["handover_deadline_ms"], rules["recovery_delay_ms"])
    if file.get("rules", 1) == 1:
        committee = Committee(1, members)
        network = tagged("network", signers_bytes(committee) + register_bytes(register) + numbers, 2)
    else:
        committee = Committee(file["rules"], members, register)
        network = tagged("network", committee.digest + numbers, 3)
    peers = {peer.name: peer for peer in peers}
    units = [(it["name"], it["decimals"]) for it in file["assets"]]
    opening, limits = rules["opening_balance"], rules["limits"]
    return Genesis(network, committee, register, minimum, ledgers, False, len(units), opening, peers, limits, units)


def newcomer(path):
    """The ledger and the replicas of a file that `tidewater ledger candidate` wrote."""
    file, unhex = tomllib.loads(path.read_text()), bytes.fromhex
    entry, name = file["ledger"], f"ledger/{file['number']}"
    peers = [Peer(f"{name}/{i}", it["address"], unhex(it["identity"])) for i, it in enumerate(entry["replicas"])]
    keys, governors = [peer.identity for peer in peers], [*map(unhex, entry["governors"])]
    return Ledger(keys, governors, entry["governor_quorum"], entry["accounts"]), peers


def decimal(genesis, asset, minor):
    """An amount as the gateway's JSON must write it."""
    return f"{Decimal(f'{minor}e-{genesis.units[asset][1]}'):f}"


def replicas(genesis, ledger):
    return [peer for name, peer in genesis.peers.items() if name.startswith(f"ledger/{ledger}/")]


def name_of(genesis, member):
    """The name under which `network.toml` lists a founder."""
    return next(name for name, peer in genesis.peers.items() if peer.identity == member.identity)


def secret(path):
    return bytes.fromhex(path.read_text().split()[1])


def client_key(folder, name):
    """The seed of one of the checker's listed keys."""
    return secret(folder / f"{name}.key")
