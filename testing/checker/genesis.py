"""What `network.toml` says. It is the only thing that the checker takes on faith."""

import tomllib
from collections import namedtuple
from decimal import Decimal
from struct import pack

from .formats import Member, committee_bytes, listed, tagged

Genesis = namedtuple("Genesis", "network committee ledgers assets opening_balance peers min_committee limits units")
Ledger = namedtuple("Ledger", "replicas governors governor_quorum accounts")
Peer = namedtuple("Peer", "name address identity")


def text(string):
    return pack(">I", len(string)) + string.encode()


def ledger_info(ledger, entry, rules):
    """The bytes of a ledger's entry in the register."""
    skew_ms = entry.get("max_clock_skew_ms", rules["max_clock_skew_ms"])
    kind = ["reference", "connector"].index(entry["kind"])
    keys = listed(ledger.replicas) + listed(ledger.governors)
    numbers = pack(">HQI", ledger.governor_quorum, skew_ms, entry["max_payload"])
    return text(entry["name"]) + bytes([kind]) + keys + numbers


def load(path):
    file, unhex = tomllib.loads(path.read_text()), bytes.fromhex
    peers = [Peer(v["name"], v["address"], unhex(v["identity"])) for v in file["validators"]]
    committee = tuple(
        Member(unhex(v["key"]), unhex(v["batch_key"]), unhex(v["possession"]), peer.identity)
        for peer, v in zip(peers, file["validators"])
    )
    ledgers = []
    for number, ledger in enumerate(file["ledgers"]):
        keys = [unhex(replica["identity"]) for replica in ledger["replicas"]]
        peers += [Peer(f"ledger/{number}/{i}", r["address"], keys[i]) for i, r in enumerate(ledger["replicas"])]
        ledgers.append(Ledger(keys, [*map(unhex, ledger["governors"])], ledger["governor_quorum"], ledger["accounts"]))
    rules = file["parameters"]
    minimum = rules.get("min_committee", (len(committee) - 1) // 3 * 3 + 1)
    named = committee_bytes(committee)
    named += listed(ledger_info(*pair, rules) for pair in zip(ledgers, file["ledgers"]))
    named += listed(text(it["name"]) + pack(">HB", it["home"], it["decimals"]) for it in file["assets"])
    named += pack(">HQQ", minimum, rules["handover_deadline_ms"], rules["recovery_delay_ms"])
    network = tagged("network", named, version="/2")
    peers = {peer.name: peer for peer in peers}
    units = [(it["name"], it["decimals"]) for it in file["assets"]]
    opening, limits = rules["opening_balance"], rules["limits"]
    return Genesis(network, committee, ledgers, len(units), opening, peers, minimum, limits, units)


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
