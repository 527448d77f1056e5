#!/usr/bin/env python3
"""Starts each target's corpus from the golden vectors: random bytes never get past a signature."""

import hashlib
import json
from pathlib import Path

HERE = Path(__file__).parent


def read(name):
    return json.loads((HERE.parent.parent / "vectors" / f"{name}.json").read_text())


def inputs(cases):
    return [bytes.fromhex(case["bytes"]) for case in cases]


def groups(name: str) -> list[list[bytes]]:
    return [inputs(group["cases"]) for group in read(f"rules-2/{name}")]


def write(target, seeds):
    corpus = HERE / "corpus" / target
    corpus.mkdir(parents=True, exist_ok=True)
    for seed in seeds:
        (corpus / hashlib.sha1(seed).hexdigest()).write_bytes(seed)


stories = [inputs(story["steps"]) for story in read("light_client")]
stories += groups("light_client")
submissions = [step for story in stories for step in story]
offline = inputs(read("message_proofs") + read("evidence"))
others = inputs(read("finality") + [read("genesis")]) + [step[1:] for step in submissions]
offline += [seed for name in ("evidence", "files") for group in groups(name) for seed in group]
others += [seed for name in ("headers", "certificates") for group in groups(name) for seed in group]
others += [page[40:] for page in groups("leaving")[0]]
others += inputs(read("rules-2/orders")["cases"] + read("rules-2/addresses")["cases"])
others += inputs(read("rules-2/recoveries")["cases"])
changes = [seed for group in read("rules-2/committees") for seed in inputs(group["changes"])]
outcomes = inputs(read("outcome_proofs") + read("rules-2/outcome_proofs"))

write("vote_table", groups("tables")[0])
write("key_proof", groups("revisions")[0])
write("step", [change[41:] for change in changes])
write("offline", offline)
write("proof_files", outcomes + groups("reading")[0] + groups("leaving")[1])
write("peer_messages", [b"\0" + body for body in inputs(read("bodies")["cases"])])
write("decoders", offline + submissions + others + changes + sum(groups("revisions"), []))
write("light_client", [b"".join(len(s).to_bytes(4, "big") + s for s in story) for story in stories])
