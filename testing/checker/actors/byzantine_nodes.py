"""Takes the keys and the addresses of nodes that have been killed, and lies in their names.

A validator in turn equivocates, signs only what is false, signs heights to come, or sends garbage.
A replica announces checkpoints that only it has signed.
"""

import asyncio
import itertools
import os
import ssl
import sys
from pathlib import Path
from struct import pack
from types import SimpleNamespace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from grpclib.const import Handler
from grpclib.server import Server

from .. import forgery, genesis
from ..api import METHODS, Link, pb, prove_identity
from ..formats import checkpoint_of, header_digest, listed, read, served_header
from ..record import Recorder
from ..rows import with_outbound


class ByzantineNode:
    def __init__(self, folder, peer):
        self.folder, self.peer, self.number = folder, peer, int(peer.name.split("/")[-1])
        key_file = folder / f"net/hosts/local/keys/{peer.name.replace('/', '-')}.identity.key"
        self.identity = Ed25519PrivateKey.from_private_bytes(genesis.secret(key_file))
        self.record, self.latest = Recorder(folder, "impostor"), {}

    async def serve(self, *methods):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        prove_identity(tls, self.identity.private_bytes_raw())
        tls.set_alpn_protocols(["h2"])
        routes = {f"/tidewater.v1.{method}": Handler(self.teller(method), *METHODS[method]) for method in methods}
        self.server = Server([SimpleNamespace(__mapping__=lambda: routes)])
        await self.server.start(*self.peer.address.split(":"), ssl=tls, reuse_address=True)

    def teller(self, method):
        async def tell(stream):
            while True:
                if method in self.latest:
                    await stream.send_message(self.latest[method])
                    self.record("lied", self.peer.name, method)
                await asyncio.sleep(0.5)

        return tell

    def as_validator(self, true, false):
        key = forgery.stolen_key(self.folder, self.number)
        signed = ([true, false], [false], [false._replace(height=false.height + 1000)], [])[self.number % 4]
        votes = [forgery.vote_bytes(key, self.number, checkpoint) for checkpoint in signed]
        garbage = [forgery.vote_bytes(key, self.number, true)[:-192] + forgery.vote_bytes(key, 0, false)[-192:]]
        self.latest["Validator/Votes"] = pb.VoteBatch(votes=votes or garbage + [os.urandom(99)])

    def as_replica(self, true, false):
        header = with_outbound(true._replace(height=true.height + 50, cut=1), false.outbound)
        signature = self.identity.sign(header_digest(header))
        approvals = listed(pack(">H", index) + signature for index in range(3))
        finality = served_header(header) + bytes(4 if header.rows else 0) + approvals
        self.latest["Relay/Checkpoints"] = pb.CheckpointUpdate(height=true.height + 50, finality=finality)


async def main(folder, names):
    network, record = genesis.load(folder / "record/network.toml"), Recorder(folder, "impostor")
    validators = [ByzantineNode(folder, network.peers[name]) for name in names if name.startswith("validator")]
    replicas = [ByzantineNode(folder, network.peers[name]) for name in names if name.startswith("ledger")]
    await asyncio.gather(
        *(v.serve("Validator/Votes") for v in validators),
        *(r.serve("Relay/Checkpoints") for r in replicas),
    )
    links = [Link(peer, record) for peer in network.peers.values() if peer.name.startswith("ledger")]
    for link in itertools.cycle(sorted(links, key=lambda link: link.peer.name[::-1])):
        if reply := await link.ask("Checkpoints", patience=0.5):
            header = read("finality", reply.finality).header
            true, destination = checkpoint_of(header), (header.ledger + 1) % len(network.ledgers)
            false, _ = forgery.invent(true, destination, true.outbound[destination].size, 1)
            for validator in validators:
                validator.as_validator(true, false)
            for replica in replicas:
                if replica.peer.name.startswith(f"ledger/{header.ledger}/"):
                    replica.as_replica(header, false)
            await asyncio.sleep(0.3)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2:]))
