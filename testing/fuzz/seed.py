#!/usr/bin/env python3
"""Starts each target's corpus from the golden vectors: random bytes never get past a signature."""

import hashlib
import json
from pathlib import Path

HERE = Path(__file__).parent


def read(name):
    return json.loads((HERE.parent / "vectors" / f"{name}.json").read_text())


def inputs(cases):
    return [bytes.fromhex(case["bytes"]) for case in cases]


def write(target, seeds):
    corpus = HERE / "corpus" / target
    corpus.mkdir(parents=True, exist_ok=True)
    for seed in seeds:
        (corpus / hashlib.sha1(seed).hexdigest()).write_bytes(seed)


stories = [inputs(story["steps"]) for story in read("light_client")]
submissions = [step for story in stories for step in story]
offline = inputs(read("message_proofs") + read("evidence"))
others = inputs(read("finality") + [read("genesis")]) + [step[1:] for step in submissions]

write("offline", offline)
write("decoders", offline + submissions + others)
write("light_client", [b"".join(len(s).to_bytes(4, "big") + s for s in story) for story in stories])
