"""The cryptography that is written here, against other projects' vectors."""

import json
import os
from base64 import b64decode
from pathlib import Path

import pytest

from tidewater import VerifyError, bls, ed25519
from tidewater.tree import TreeHead, verify_consistency

FOLDER = Path(os.environ.get("TIDEWATER_VECTORS", ""))
pytestmark = pytest.mark.skipif(not FOLDER.name, reason="TIDEWATER_VECTORS is unset")


def test_every_small_order_case_of_zip_215_is_valid() -> None:
    cases = json.loads((FOLDER / "zip215/zip215.json").read_text())
    assert len(cases) == 196
    for case in cases:
        key, signature = bytes.fromhex(case["vk_bytes"]), bytes.fromhex(case["sig_bytes"])
        assert ed25519.is_valid(key, b"Zcash", signature), case


def test_wycheproofs_forgeries_are_refused() -> None:
    suite = json.loads((FOLDER / "wycheproof-ed25519/ed25519_test.json").read_text())
    differ = []
    for group in suite["testGroups"]:
        for case in group["tests"]:
            parts = map(bytes.fromhex, (group["publicKey"]["pk"], case["msg"], case["sig"]))
            if ed25519.is_valid(*parts) != (case["result"] == "valid"):
                differ.append(case["tcId"])
    # That one only encodes a point non-canonically, which ZIP-215 allows.
    assert differ == [151]


def test_consistency_proofs_agree_with_certificate_transparency() -> None:
    files = sorted(FOLDER.glob("rfc6962-merkle/consistency/[0-9]/*.json"))
    assert files
    for file in files:
        case = json.loads(file.read_text())
        old, new = (TreeHead(case[f"size{n}"], b64decode(case[f"root{n}"])) for n in (1, 2))
        try:
            verify_consistency(old, new, tuple(map(b64decode, case["proof"] or [])))
        except VerifyError:
            assert case["wantErr"], file
        else:
            assert not case["wantErr"], file


@pytest.mark.parametrize("suite", ["verify", "fast_aggregate_verify"])
def test_bls_signatures_get_ethereums_verdict(suite: str) -> None:
    files = sorted(FOLDER.glob(f"ethereum-bls12-381/{suite}/*.json"))
    assert files
    for file in files:
        case = json.loads(file.read_text())
        given = case["input"]
        texts = given["pubkeys"] if "pubkeys" in given else [given["pubkey"]]
        message, signature, *keys = (
            bytes.fromhex(text[2:]) for text in (given["message"], given["signature"], *texts)
        )
        is_valid = all(map(bls.is_key, keys)) and bls._is_valid(tuple(keys), message, signature)
        assert is_valid == case["output"], file
