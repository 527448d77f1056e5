# Fewer passes over a backlog

**Problem.** Twelve million queued messages take 35 to 40 s, against a promise of 10, and a drained message costs about 16 µs against a floor of 2.4.

**Result. We missed both goals by far.** Proving a chunk takes about a tenth less time, and a source reads one with a twentieth of the calls.
By arithmetic that is 2 to 3% of a drain, which the noise of a whole network hides. We did not play `outage.toml` for this entry.

Everything ran on four cores of an EPYC with AVX-512 and SHA instructions, beside compilers and other networks, at load averages of 130 to 210.

## Where the time goes

One drain of 1.6 million messages into four replicas, with the data in memory, in a release build without link-time optimisation, which overstates the interpreter.
The profile includes three seconds of the audit.

| the destination's processor time | share | serial? |
| --- | --- | --- |
| receiving and decoding, of which a quarter is copying | 19% | mostly |
| hashing leaves, of which under half was the hash function itself | 14% | no |
| hashing nodes | 4% | no |
| parsing | 3% | no |
| executing calls | 9% | yes |
| the rest of execution, of which a third waits for memory | 9% | yes |
| writing blocks | 4%, and 13% in another run on a real disk | yes |

We found no sign that a replica hashes a message twice. **We did not build parallel execution.** It saves no processor time, the receiving thread is about as busy as the executor, and half of the executor's time is calls to one contract.

## Leaves are hashed in order

A chunk's messages were loaded into the cache, sorted by length, copied into groups of sixteen, and hashed with AVX-512. [Nobody had timed that by itself](drain.md#hash-once).
The benchmark's lengths are log-normal, so many groups are small, and the sort and the copies cost more than the wide hashing saves. Now one pass hashes each message where it lies. Nodes have one length, and are still hashed side by side.

These are ns a message for `BatchWithProof::verify`. Both versions alternated in one program, and each cell has the medians of three runs, before and after.

| batch | the release's profile | that, without the feature `simd` | the tests' profile |
| --- | --- | --- | --- |
| 8,192 of the benchmark's lengths | 296, 279, 275 to **254, 256, 246** | 495, 381, 360 to **401, 342, 299** | 466, 393, 394 to **361, 340, 341** |
| 32 of those, as on a live lane | 348, 363, 325 to **284, 290, 265** | 358, 360, 346 to **313, 339, 306** | 537, 498, 507 to **409, 378, 389** |
| eight of 200 kB, in µs | 183, 207, 184 to **112, 123, 113** | 188, 178, 184 to **116, 118, 114** | 227, 188, 190 to **121, 120, 121** |
| 8,192 of 188 bytes each | **209, 219, 205** to 261, 286, 259 | 369, 346, 317 to 327, 355, 309 | **281, 263, 374** to 342, 337, 461 |
| 1,600 of 1,060 bytes each | **597, 638, 593** to 714, 767, 716 | 1,031, 1,044, 1,015 to **825, 851, 781** | **661, 762, 761** to 808, 881, 840 |

**The price:** with AVX-512, a backlog of equal lengths takes 20 to 30% longer to prove. We expect a larger loss on a processor with AVX-512 and no SHA instructions, and had none to measure.
We chose the version that wins on mixed lengths and live lanes, and is less code. The other is [`wide-leaves.patch`](../../experiments/throughput/wide-leaves.patch).

## A source reads a run of pages at once

Each page of 64 messages took five reads: its offset, and the header and payload of two frames. So a chunk of 8,192 took over 640. It now takes fewer than 32, which a test checks, and no longer walks the messages of a page that fits whole.
Only whole pages that the reply will hold are read ahead, and every checksum is checked as before. Reading frames was a tenth of a source's profile. We did not time this alone, nor with a cold cache.

## Both, in a network

Old and new ran side by side on the same cores, with 1.28 million messages. Every audit was clean. A fourth pair is void: it was starved, and its backlog was still being sent during the drain.

| three pairs | before | after |
| --- | --- | --- |
| the source's read calls, thousands | 156, 151, 162 | 42, 58, 51 |
| the destination's core-seconds | 16.0, 15.0, 15.3 | 14.4, 12.8, 13.7 |
| the relayers' | 3.95, 3.81, 3.99 | 3.66, 3.17, 3.25 |
| the source's | 5.80, 5.53, 6.20 | 5.30, 4.38, 4.98 |
| the validators', which neither change should affect | 1.02, 0.95, 1.14 | 0.94, 0.74, 0.83 |

The validators fell as much as the rest, and the two builds had other differences. So **these runs show fewer calls, and prove no gain in time.**

## Tried, and not kept

These were prototypes, timed on one core in ns a message, without link-time optimisation.

| idea | result |
| --- | --- |
| Gather equal lengths in a table while walking, without a sort | 247 for the leaves, against 180 in order |
| Hash side by side only neighbours of equal length | 191 against 180, and 182 against 188 with equal lengths |
| Parse each message right after hashing it | 232 against 246 for both. It would parse unproven bytes, and need a callback in `prove` |
| Load 16 kB ahead while decoding, in place of the whole chunk | 13 against 19. Without any loading it is 77 |
| Hash the nodes above 512 leaves at a time | 90 against 96 |

**A wrong guess.** The first prototype showed leaves falling from 276 ns to 180, which is three times the real gain. We think that its libraries, built without link-time optimisation, slowed the old path most.

[What is left](shared-buffers.md#what-is-left) has not changed.
