# One vote a round for all sources

**Summary.** A validator signs one Ed25519 signature on a Merkle root over all sources' checkpoints, and deliveries carry a list
of those signatures. BLS aggregates are kept for handovers and for proofs that must be small. This removed about half of a round's
processor time. Since this entry, BLS votes are cast only for handovers and on request.

## The problem

A round of checkpoints cost 610 ms of CPU, and about half of that was BLS: each of 40 validators signed six checkpoints, and each
relayer and replica checked a pairing for every source. That cost set the checkpoint interval, and the interval set the wait.
[Earlier](signatures.md) we kept aggregates though lists were cheaper, because proofs stay small. We wanted both.

## The options

In both, a validator signs the Merkle root of whatever checkpoints it has ready, after one sync. A certificate groups its signers
by the root that they signed, so validators need not agree on a batch, and no source waits for another beyond a short window.

- **Ed25519 on the root, with BLS behind it** (chosen). A group lists its signatures. About two checkpoints a second of each
  source, and every handover, also get a BLS vote.
- **BLS on the root** ([`experiments/votes/`](../../experiments/votes), a patch of 39 lines). A group is one aggregate.

### On one core

Six sources and 27 of 40. Microseconds, the least of 30 rounds and then the median of three runs, in the dev profile on a busy
machine. The verifier checks the six certificates one after another, and never checks a signature twice.

| the validators' batches | Ed25519: sign | verify | bytes | BLS: sign | verify | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| all sign the same six | **24** | **617** | 2,382 | 331 | 1,047 | **750** |
| one source is late for half of them | **34** | **913** | 2,489 | 496 | 2,675 | **953** |
| each splits the six at its own point | **39** | **1,212** | 2,686 | 572 | 8,465 | **1,534** |
| each source is signed alone | **112** | **3,555** | 2,283 | 1,923 | 6,239 | **651** |
| before: a BLS vote for each source | | | | 1,884 | 6,059 | 585 |

With 40 signers and 30 verifiers, the first row is 19 ms a round against 45, and the third 38 against 277. BLS on the root is good
only while validators agree, and can be worse than what we had. Each faulty signer can also add a pairing by signing a root of its own.

### The whole network

Full size, 5,000 messages a second, `checkpoint_ms = 40`, dev profile, at commit ad72215 (before bundles), taking turns. **The machine had
a load average of 110 to 220 on 32 cores.** No run kept the 25 rounds a second, and their latencies (p99 of 1.3 to 4.1 s with Ed25519, 5.9 to
12.6 s with BLS) measure that overload. Milliseconds of CPU for each round, every run:

| | | rounds a second | validators | replicas | relayers |
| --- | --- | --- | --- | --- | --- |
| steady | Ed25519 | 14, 16, 21 | 122, 148, 148 | 322, 338, 415 | 72, 76, 99 |
| | BLS | 13, 13, 10 | 227, 158, 273 | 443, 312, 894 | 109, 71, 194 |
| attacked (honest nodes) | Ed25519 | 17, 15, 22 | 101, 91, 92 | 330, 295, 355 | 13, 13, 15 |
| | BLS | 15, 13, 16 | 161, 166, 143 | 478, 379, 415 | 20, 19, 19 |

Overload splits batches, which is BLS's worst case, so an idle machine would show a smaller gap.

### Again in the release profile, and across regions

At commit e6827ed, full size, taking turns, with 10 to 12 s measured. The main job has its attackers throughout. **The machine was shared again**, at load averages of 60 to 160.
So each scenario was also played light, at 2,000 messages a second and `checkpoint_ms = 120`, where both sides kept every round. Milliseconds of CPU of the honest nodes for each round, every run:

| | | rounds a second | validators | replicas | relayers | in all | send to receipt p50, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| main job | Ed25519 | 25, 21 | 109, 87 | 494, 342 | 21, 13 | **624, 442** | 142, 711 |
| | BLS | 12, 23 | 268, 116 | 729, 581 | 40, 26 | 1,037, 723 | 4,817, 678 |
| main job, light | Ed25519 | 8.3, 8.3 | 179, 126 | 642, 550 | 28, 20 | **849, 696** | 475, 99 |
| | BLS | 8.3, 8.3 | 238, 189 | 1,120, 687 | 42, 31 | 1,400, 907 | 466, 604 |
| three continents | Ed25519 | 24 | 105 | 480 | 52 | **637** | 376 |
| | BLS | 13 | 296 | 760 | 104 | 1,160 | 4,792 |
| three continents, light | Ed25519 | 8.3, 8.3 | 146, 186 | 536, 678 | 74, 81 | **756, 945** | 240, 395 |
| | BLS | 8.3, 8.4 | 168, 170 | 678, 710 | 88, 95 | 934, 975 | 288, 278 |

BLS cost more in all seven pairs: 30 to 66% more under attack, and 3 and 24% more across regions when light. The 3% is within the noise, and the pair at full load across regions
compares a run that kept up with one that did not. The latencies mostly measure the neighbours. BLS wins on size: in the light runs, proofs took 143 to 161 bytes a message, against 311 to 329.
The choice stands. A comparison on an idle machine is still missing.

## The choice, and what it costs

Ed25519 is cheaper in every row on one core, and degrades gently. The price:

- **A second kind of vote and certificate in the trusted core**, about 350 lines. The evidence rules did not change: both kinds name
  seats. BLS on the root would have needed the paths and groups too, but no second key.
- **A second key.** It is derived from the BLS secret, so one erasure covers both. The proof of possession signs both public keys, or an
  invented committee could seat an honest BLS key beside its own Ed25519 key and have evidence name the honest one. So the proof is no
  longer the standard `PopProve`. No two seats may share a batch key, or one vote would count twice.
- **Certificates of 2.4 KB in place of 0.6**, growing with the committee. A block holds each source's certificate whole, though they mostly
  repeat the same signatures. `tidewater proof --aggregate` gives the small proof, for as long as the source holds the message.
- **A wait of up to a quarter of `checkpoint_ms`** (8 ms at most) whenever some source has no checkpoint. It replaces the guess at which source is due.

Verified signatures are remembered for the whole process, by key, root and signature. Remembering whole certificates or groups would miss,
since each relayer picks its own 27.

**Which checkpoints get BLS.** Each validator takes the first of every 500 ms of the source's own time, and the last before a silence. We
rejected every k-th checkpoint, which leaves a slow source waiting, and the validator's own clock, on which validators disagree. Validators that
all skip different checkpoints of a busy source make no aggregate until they hear the same ones or it falls silent. Deliveries do not depend on that.
The simulation runs batch votes and BLS handovers, but not this schedule.

## Wrong guesses, and what was left

- We expected signatures to remain most of a validator's cost. A profile gave Ed25519 19% (mostly the six finality proofs) and BLS 6%.
  The kernel had 23%, and the rest was spread thinly over tokio, HTTP/2, TLS and allocation.
- We expected a saving from following one replica of each ledger in place of two. Two overloaded runs showed none (287 and 231 ms a round for the
  validators, against 260 and 228), and one stream lets a faulty replica delay a needed vote. It stays at two.
- A frame of votes repeats the signature and a path in each vote. That is no larger than the BLS votes were, so the frame kept its form.
- A check of 27 signatures still takes 0.6 ms. The library that checks transactions is faster with AVX-512, but we did not bring it into the trusted core.

Deleted: the guess at which source is due (`DUE`, `LINGER`), batches that grow while they are signed, and a task for each source in every aggregator.
