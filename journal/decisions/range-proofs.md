# Range proofs, and how close hashing is to its floor

**Summary.** A delivery proves a whole batch of consecutive messages with one Merkle range proof, whose shape is fixed by the
range and the tree's size. The proof and certificate cost 1.3 bytes for each message in a batch of 1,000, and one core verifies
about 3 million messages a second.

**The problem.** After an outage a lane holds 12 million messages. A proof for each would be 24 hashes, nearly four
times the size of a 200-byte message, and 24 hashes to compute where two will do.

**The shape.** A range proof is the frontier before the range and the subtrees after it. The verifier starts from
that frontier, appends the leaves with the same code that the source used, and folds in the rest. We considered, without
building them, general multiproofs and proofs that carry their own positions. Both give the prover choices, and
the forgeries against BNB Chain and Hyperbridge lived in such choices. Here the three numbers `start`, `end` and
`size` fix how many hashes there are and where each goes.

Two things came free. The left half *is* a frontier, so a replica can resume a pruned tree from any excerpt. And
an excerpt reveals enough to prove the root of any prefix that ends inside it, which is how a forged delivery
becomes [evidence](evidence.md).

**Measured** with `cargo bench -p tidewater-proof`: 1,000 messages of 200 bytes from a lane of 12 million. The
machine was shared, with a load near 100 on 32 cores; ours and the floor take turns, and these are medians.

| | first run | second run | bound |
| --- | --- | --- | --- |
| decode and verify | 2,000 µs | 1,360 µs | |
| the floor: one bare pairing check and bare hashing | 1,655 µs | 1,261 µs | |
| ratio | 1.21 | 1.08 | 1.5 |
| without the signature, and its floor | 436 and 263 µs | 310 and 249 µs | |
| proof and certificate, for each message | 1.34 bytes | the same | 3 |
| one message's own proof | 1,316 bytes | the same | 1,500 |

Each body also has a 4-byte length, which we count as framing. Counted as proof it would make 5.34 bytes.

**A wrong guess.** The first run's 436 against 263 looked like a dependency chain: appending leaf by leaf makes
most hashes wait for the one before, while the floor's are independent. [`experiments/hashing`](../../experiments/hashing)
says otherwise, in nanoseconds a message, over two runs:

| | leaf by leaf | level by level |
| --- | --- | --- |
| the library's streaming hasher | 327, 328 | 335, 334 |
| padded by hand, one call to the compression function | 288, 291 | 292, 291 |
| the floor | 267, 267 | |

Order makes no difference, and most of that first gap did not come back on a second run. The gap that remains is the
hasher's buffering. Padding by hand would save 40 ns a message, or 4% of a core at a million messages a second, and
would put SHA-256's constants and padding into the code that must be audited. We kept the library: one core
checks about 3 million messages a second.
