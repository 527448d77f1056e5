# The Python verifiers: two forms, native pairings and one outside checker

## BLS

**The problem.** A process's first proof checks each validator's proof of possession, which is 80 Miller loops for 40. At about 1 ms each in native code, the floor is near 0.1 s. py_ecc is pure Python.

`python -m tidewater verify` on a proof of 40 validators, in alternating runs on a busy machine:

| library | seconds, with the interpreter's start |
| --- | --- |
| py_ecc 8 | 16.5, 21.1, 22.8 |
| py_arkworks_bls12381 0.5 | 0.46, 0.52, 0.47 |
| the same, after the types of rules 2 were added | 0.62, 0.63, 0.62, of which decoding and verifying take 0.15 |

The rest is imports, mostly the creation of dataclasses. So the verification is within half a second, and the whole command is not.

Arkworks has hashing to the curve with any tag, which our proof of possession needs, and the Ethereum Foundation keeps its binding. `blspy`, `chia_rs` and `pyblst` wrap blst, as the nodes do, so they would share its bugs.
The switch was checked against py_ecc on 72 full signatures and 29 keys, most of them malformed, and a test runs Ethereum's vectors.

## Two forms

A second package for rules 2 would have repeated every rule about epochs, evidence and outcomes, and a chain or a piece of evidence mixes both forms anyway.
So a layout is read under a version of the rules, and only the types whose bytes really differ exist twice: checkpoints, headers, votes, committees and recoveries. Callers read lanes through `row(peer)`.
The cost is that programs which took proofs apart must follow some moved fields.

## One outside checker

The second checker had its own parser and verifier, 302 lines that each change of the signed bytes had to follow. They are deleted, and its random faults and checks are now `testing/checker/chaos`, on the first one's formats.
On one record of 15 s with a database, both gave the same report, byte for byte. Its checks were not merged into the plays' own: they judge HTTP answers against each other, where the plays judge whole blocks.
Under rules 2 a proof's header has no rows, so only the headers of receipts and streams give it the lanes' sizes.
