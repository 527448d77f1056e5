"""The public gRPC API, over TLS that is pinned to the keys in `network.toml`.

Uses grpclib because grpcio's TLS does not accept Ed25519 certificates.
"""

import asyncio
import datetime
import ssl
import tempfile
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from google.protobuf import descriptor_pb2, message_factory
from grpc_tools import protoc
from grpclib.client import Channel
from grpclib.const import Cardinality
from grpclib.exceptions import GRPCError, ProtocolError, StreamTerminatedError
from h2.exceptions import H2Error

ROOT = Path(__file__).resolve().parents[2]
UNREACHABLE = (OSError, GRPCError, ProtocolError, StreamTerminatedError, H2Error)
NOT_YET, HERE, TOO_OLD = 0, 1, 2
TAKEN, REFUSED = 1, 4


def compile_protocol():
    with tempfile.NamedTemporaryFile() as out:
        folders = [f"-I{ROOT}/crates/{crate}/proto" for crate in ("relay/connector", "ledgers/reference/rpc")]
        protoc.main(["", *folders, f"-o{out.name}", "ledger.proto", "relay.proto", "validator.proto"])
        files = descriptor_pb2.FileDescriptorSet.FromString(out.read()).file
    types = {name.split(".")[-1]: kind for name, kind in message_factory.GetMessages(files).items()}
    methods = {
        f"{service.name}/{m.name}": (
            Cardinality((m.client_streaming, m.server_streaming)),
            types[m.input_type.split(".")[-1]],
            types[m.output_type.split(".")[-1]],
        )
        for file in files
        for service in file.service
        for m in service.method
    }
    return SimpleNamespace(**types), methods


pb, METHODS = compile_protocol()


def full_name(node, method):
    """The service and method, as METHODS names them."""
    services = ("Ledger", "Relay", "History") if node.startswith("ledger") else ("Validator", "Rotation")
    return next(name for service in services if (name := f"{service}/{method}") in METHODS)


def prove_identity(tls, seed):
    """Has a TLS context show a self-signed certificate for the Ed25519 key with this seed."""
    key = Ed25519PrivateKey.from_private_bytes(seed)
    name, now = x509.Name.from_rfc4514_string("CN=checker"), datetime.datetime.now()
    unsigned = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now.replace(year=4096))
    secret = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    with tempfile.NamedTemporaryFile() as pem:
        pem.write(unsigned.sign(key, None).public_bytes(serialization.Encoding.PEM) + secret)
        pem.flush()
        tls.load_cert_chain(pem.name)


class Link(Channel):
    """A connection to one node. Without the seed of an identity key, the caller is one of the public."""

    def __init__(self, peer, record, identity=None):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.set_alpn_protocols(["h2"])
        if identity:
            prove_identity(tls, identity)
        super().__init__(*peer.address.split(":"), ssl=tls)
        self.peer, self.record = peer, record

    async def _create_connection(self):
        protocol = await super()._create_connection()
        shown = protocol.connection._transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        if x509.load_der_x509_certificate(shown).public_key().public_bytes_raw() != self.peer.identity:
            raise RuntimeError(f"{self.peer.name} showed another key")
        return protocol

    @asynccontextmanager
    async def open(self, method, request):
        """A stream to which one request has been sent. Leaving it cancels the call."""
        name = full_name(self.peer.name, method)
        async with self.request(f"/tidewater.v1.{name}", *METHODS[name]) as stream:
            await stream.send_message(request, end=not METHODS[name][0].client_streaming)
            yield stream
            await stream.cancel()

    async def ask(self, method, patience=2, **fields):
        """The first answer to a request, or None. Both go into the record."""
        request, reply = METHODS[full_name(self.peer.name, method)][1](**fields), None
        self.record("sent", self.peer.name, method, request.SerializeToString())
        try:
            async with asyncio.timeout(patience), self.open(method, request) as stream:
                reply = await stream.recv_message()
        except UNREACHABLE as error:
            if reply is None:
                self.record("unanswered", self.peer.name, method, repr(error))
        if reply is not None:
            self.record("heard", self.peer.name, method, request.SerializeToString(), reply.SerializeToString())
        return reply

    async def listen(self, method, on_reply, patience, **fields):
        """Hands on a stream's replies until it fails or falls silent."""
        request = METHODS[full_name(self.peer.name, method)][1](**fields)
        try:
            async with asyncio.timeout(patience) as silence, self.open(method, request) as stream:
                async for reply in stream:
                    on_reply(reply)
                    silence.reschedule(asyncio.get_running_loop().time() + patience)
        except UNREACHABLE:
            pass
        await asyncio.sleep(0.1)
