"""`python -m tidewater verify`: checks a file from `tidewater proof`, offline.

The exit code is 0 for an accepted outcome, 3 for another, and 1 if the file proves nothing.
"""

import argparse
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from .committee_change import read_anchors
from .encoding import decode
from .genesis import Genesis
from .outcome import FromSource, read_proof_file
from .units import Units
from .verify_error import VerifyError

ACCEPTS = {
    "delivered": "delivered",
    "refunded": "failed and refunded",
    "refused": "failed",
    "source-says-delivered": "applied, and delivered on its source's word",
    "source-says-refused": "applied, and refused on its source's word",
    "sent": "",
}
"""For each value of `--accept`, how the outcomes begin that it covers."""


@contextmanager
def _blaming(complaint: str) -> Iterator[None]:
    """Exits with 1 if the input that the block reads is unreadable or wrong."""
    try:
        yield
    except OSError as error:
        sys.exit(f"error: cannot read {error.filename}: {error.strerror}")
    except VerifyError as error:
        sys.exit(f"error: {complaint}: {error}")


def _timestamp(time_ms: int) -> str:
    """In UTC. A ledger can sign any number, so one beyond the year 9999 is shown as it is."""
    try:
        time = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=time_ms)
    except OverflowError:
        return f"{time_ms} ms after 1970"
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tidewater")
    verify = parser.add_subparsers(required=True).add_parser("verify", description=__doc__)
    verify.add_argument("file", type=Path)
    verify.add_argument("--genesis", type=Path, required=True, help="a file of encode(genesis)")
    verify.add_argument("--anchor", type=Path, help="a network-ID.anchor file to trust as well")
    verify.add_argument(
        "--earlier-change",
        type=bytes.fromhex,
        action="append",
        default=[],
        help="an entry of the network file's earlier_changes",
    )
    verify.add_argument("--accept", default="delivered", help=f"any of {','.join(ACCEPTS)}")
    args = parser.parse_args()
    accepted = args.accept.split(",")
    if not ACCEPTS.keys() >= set(accepted):
        verify.error(f"--accept takes any of {','.join(ACCEPTS)}")
    with _blaming(f"--genesis {args.genesis} is not a file of encode(genesis)"):
        genesis = decode(Genesis, args.genesis.read_bytes())
    genesis = genesis.with_earlier_changes(*args.earlier_change)
    if args.anchor:
        with _blaming(f"--anchor {args.anchor} is not a trust anchor of this network"):
            genesis = genesis.trusting(*read_anchors(args.anchor.read_bytes(), genesis))
    with _blaming(f"{args.file} proves nothing on the network of {args.genesis}"):
        proof, genesis = read_proof_file(args.file.read_bytes(), genesis)
        proven = proof.verify(genesis)
    reason = f" ({proven.reason})" if proven.reason else ""
    units = Units(proof.with_added(genesis))
    # Without its era, the id may be that of a message which a fork has abandoned.
    name = replace(proven.message.id, era=max(proven.message.id.era, proof.source_era()))
    print(f"Message {units.message_name(name)}: {proven.outcome}{reason}.")
    print(f"It is {units.describe(proven.message)}")
    for receipt in proof.receipts[:1]:
        header = receipt.signed_header.header
        ledger, time = units.ledger_name(header.ledger), _timestamp(header.time_ms)
        print(f"Ledger {ledger} recorded the outcome at {time}.")
    if proof.rests_on_governors:
        certified = name.destination if isinstance(proof.shown, FromSource) else name.source
        print(f"This rests on the word of ledger {units.ledger_name(certified)}'s governors.")
    return 0 if proven.outcome.startswith(tuple(ACCEPTS[name] for name in accepted)) else 3


if __name__ == "__main__":
    sys.exit(main())
