# Mutation testing

Four of 16 hand-planted bugs had passed every test ([checks-that-can-fail.md](../decisions/checks-that-can-fail.md)), so we searched for more by machine.
`.ci/mutants` runs `cargo-mutants` 27.1 over the code that decides safety. Each mutant meets only the quick tests of its own crate, so a survivor
may still be caught by another crate's tests, the simulation or the checker. The code was changing during the runs, and each is of the newest commit when it began.

| code | caught | missed | did not compile | killed since | left |
| --- | --- | --- | --- | --- | --- |
| `proof` at `68bfe55`: certificates, finality, trees, deliveries, the light client | 416 | 73 | 109 | | |
| `proof`, later: evidence, recoveries, adoptions, orders, and the light client again | 213 | 34 | 60 | 81 of both | 26 of both |
| `books`: outcome proofs, caps, credits | 93 | 8 | 22 | 8 | 0 |
| `books`: trust, epochs, the evidence log | 141 | 46 | 21 | 41 | 5 |
| `committee`: signing rules | 98 | 20 | 14 | 13 | 7 |
| `replica`: a block's checks and limits | 45 | 19 | 13 | 5 | 14 |
| checks deleted one at a time, in the first three crates | 64 | 14 | 4 | 12 | 2 |

A few of the light client's survivors are counted in both of the first two rows. Each kill was confirmed by running the mutant again. No survivor showed a bug in the product.

**`cargo-mutants` alone would have missed the most important gaps.** It replaces operators and whole functions, and never deletes a statement such as `proof.verify(genesis)?;`, which is
what one of the planted bugs did. `.ci/mutants CRATE --drop-checks` deletes each such line in turn. It sees only statements of one line.

## What the crates' own tests had not tested

- `Evidence::verify` without its check that the two statements conflict. A ledger calls it directly, and the tests went through `OfflineEvidence`, which checks again.
- `LaneShrank` on two lanes of equal size, which would name honest validators. `Evidence::find` never makes that accusation, but an attacker can.
- One ledger's recovery as the start of another's chain, and an acknowledgement under another source's certificate.
- An adoption that leaves true messages unlisted, so that they could be applied twice. The end of an era had no test in `proof` at all.
- A late handover that conflicts with a vote of its own epoch or the next. One test now tries every sequence of three offers from 48 forked checkpoints.
- A finality proof of a source's own handover, kept without checking its signatures.
- A full evidence log: that it stops growing, and still keeps what freezes.
- A block's limits on transactions and submissions, and most rules for a sound genesis.

## What is left

| mutants | why they stay |
| --- | --- |
| `Trust::convict`, 2 | They change only whether evidence that was recorded is reported as wanted, and no state. They deserve a test |
| `pool/limit.rs`, 4 | A limit moves by a byte or two (3), or the bound on a leader's pending backlog changes (1). We left those exact boundaries untested |
| Caches and short cuts: `memo.rs` (8), `inherit_possession`, `verify_claims` (2), `verify_batch` (3), `MemoryTree::prune`, and `candidate.rs` (9) | They change speed or memory, and no verdict |
| Equivalent, because another check refuses the same input or the case cannot arise: `Pledges` (6), `Signer::on_chain`, `Trust::adopt` (2), `Trust::check_evidence`, `was_applied`, `View::prefix`, `Cached::signed`, and the two deleted checks in `Certificate::from_votes` and `aggregate` | We judged that by reading |
| A batch weight that loses seven of its 64 random bits | No test can see a chance of 2^-57 |
| Constants and accessors that only other crates use: `limit_order.rs` (4), `MAX_SUBMISSION_BYTES`, `Chain::committees`, `Term::source`, `PublicKey::partial_cmp` | We did not run those crates' tests against them |

The runs took about an hour on six cores of a busy machine. With `--jobs`, each job built every dependency again, so we ran shards with `--in-place` in clones that shared them.
