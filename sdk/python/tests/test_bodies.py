"""The bodies of vectors/bodies.json."""

import json
from pathlib import Path
from typing import Any

import pytest

from tidewater import Message, MessageId, VerifyError, body, decode, encode
from tidewater.client import _says_the_same

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/bodies.json").read_text())


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["about"])
def test_a_body_is_read_as_the_reference_reads_it(case: dict[str, Any]) -> None:
    data = bytes.fromhex(case["bytes"])
    if "refused" in case:
        with pytest.raises(VerifyError):
            decode(body.Body, data)
        return
    read, name = decode(body.Body, data), MessageId.parse(VECTORS["id"])
    salt = body.salt(bytes.fromhex(VECTORS["seed"]), name.destination, name.sequence)
    assert (encode(read), read.era, read.salt) == (data, VECTORS["era"], salt)
    unstamped = bytes.fromhex(case["valid"]["unstamped"])
    assert encode(read.unstamped()) == unstamped
    assert decode(body.Body, unstamped) == read.unstamped()


def test_a_restored_ledgers_message_from_before_an_upgrade_is_recognised() -> None:
    name, (ours, other) = MessageId.parse(VECTORS["id"]), VECTORS["cases"][:2]
    meant = Message(name, bytes.fromhex(ours["bytes"]))
    assert meant.id.era > 0
    assert _says_the_same(Message(name, bytes.fromhex(ours["valid"]["unstamped"])), meant)
    assert not _says_the_same(Message(name, bytes.fromhex(other["valid"]["unstamped"])), meant)
