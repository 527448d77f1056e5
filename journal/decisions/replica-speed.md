# The replica's speed: what limits a drain, a round and the capacity

**Problem.** Six million queued messages took 7 s against a limit of 5. The main job should take a third fewer cores than at `488b43de`, and the network should carry twice as much.

**Result. We missed all three.** The main job takes 13% fewer cores, and its p99 is 31% lower. The best drain took 6.2 s. The capacity has not moved. What follows says where the rest goes.

## On 32 quiet cores

These are AMD EPYC cores without AVX-512, with one virtual disk. The builds had no link-time optimisation, and the commits alternated. The main job had 15 measured seconds, and `headroom.toml` 8.
The new build ran rules 2. It had [both rejected rules](#built-and-not-kept), and lacked the three changes that are marked *later* below. Every audit was clean.

| | `488b43de` | new |
| --- | --- | --- |
| `main-job.toml`: cores | 20.1, 20.1, 19.7 | 17.1, 17.4, 17.7 |
| p99 from send to receipt, ms | 191, 116, 102 | 80, 80, 85 |
| blocks a second, for 25 checkpoints | 58, 60, 57 | 50, 50, 50 |
| `headroom.toml`, one run: applied a second, of 100,000 | 79,000 | **73,000** |
| `backlog-under-faults.toml`, s | 8.4 to 9.7 ([earlier](../measurements/wide-and-drains.md)) | 7.4, and 6.2 without blocks ahead of their views |
| twelve million, queued in 48 s, and otherwise as `outage.toml`, s | | 22.3 |

`3d7abec1` was 8% below `488b43de` in cores, so about 5% are new.

## A drain

**First the thread that serves relayers was full.** On shared cores it ran or waited for a core 89% of the time, and the executor 60%. It took a third of a replica's processor time.
The gains below are the shares that a profile of a draining replica showed before each change. We have no profile from afterwards.

| what the profile showed | share | the change |
| --- | --- | --- |
| TLS read 4 KiB with each system call | 5.5% | Bulk connections read 128 KiB ahead. The kernel's copy remains. |
| A request grew in one buffer, and tonic then copied it again | 4.1% | A listed key's long frames are passed on as they are. |
| Decoding walked every message | 2.6% | A worker does that. It saves the thread, and no processor time. |
| Each relayer's scan for false certificates read whole blocks from the disk | 4.4% | The certificates of recent large blocks stay in memory. |

Under rules 2 a message has 192 bytes on average, so a chunk of 8,192 had exactly the size of a read. Many chunks thus needed two reads and two uploads. A read now has 1.75 MiB.

That thread took 0.6 µs a message before, on shared cores. On the quiet ones it now takes 0.36, and is 45% busy at 1.2 million a second.
There a replica takes 1.7 µs a message in all, the relayer about 1.5 and the sources about 1.1, once the other lanes' costs in the main job are taken off. With four replicas that makes 9.3 µs, against a floor of 3.6.

**Then the disk sets the pace.** Blocks were nearly full, and came every 43 ms. Three replicas thus wrote 740 MB a second, which is what the write pattern gives by itself:

| three large writers and sixteen small ones, four runs | MB a second | a small sync's median, ms |
| --- | --- | --- |
| a sync every 2 MiB, as before | 609, 813, 1,054, 975 | 3 to 4 |
| **every 4 MiB** (*later*) | 1,139, 818, 1,267, 1,350 | 4 to 6 |
| every 12 MiB, two runs | 1,227, 1,317 | 13 to 14 |
| every 2 MiB, on a second thread, two runs | 771, 746 | 4 |
| direct writes of 2 or 4 MiB, also preallocated, six runs | 870 to 1,000 | 18 to 32 |

By arithmetic that takes six million to about 5.3 s, of which 1.2 s pass before the ledger votes. A tidied script is [`sync-sizes.py`](../../experiments/throughput/sync-sizes.py).

**Twelve million in ten seconds does not fit that machine.** Four replicas write 9.8 GB, which takes its disk 8 s or more. The drain needs 110 core-seconds, and the other lanes, with 40 honest validators and eight relayers, leave it about 8 cores.
It ran at 400,000 a second beside them, and at 1.2 to 1.4 million once they stopped.

**Calls still do not run beside the credits, and replicas pull no ranges.** The executor is under half busy at that pace, and calls are a third of it. Relayers upload 1.0 bytes for each.

## A round

We expected nearly four blocks a round. Quiet cores showed two, and crowded ones fewer. The replicas take 12.5 of the 17 cores: 6.8 for consensus, execution and the store, 3.5 for clients and 2.2 for validators and relayers.
A block costs each replica about 5 ms, and 37 context switches. No function has a tenth of the profile.

| share of a replica's profile, with AVX-512 | | the change |
| --- | --- | --- |
| 20% | HTTP/2, TLS and their system calls | A relayer holds a bundle up to 2 ms for the certificates that the same votes complete. Not measured alone. |
| 13% | allocation | None: see below. |
| 12% | going to sleep and waking | The sealer shares the committer's thread, and a small block gets no worker for its checks (both *later*). 48 signatures are checked without a worker, where a client's usual batch straddled the old 24. |
| 9% each | transactions' signatures, and validators' votes | None. |
| 2.5% | a delivery's id, computed eight times, each from a copy of its certificate | Four times, and without the copy. |
| 1.8% | two system calls to meter each poll | Polls under 200 µs are timed by the wall clock. |
| 1.6% | cache misses in the set of verified votes | It is ordered by batch. |

The two *later* changes cut the context switches of consensus, execution and the store from 28 for each block to 24, side by side in test builds.
A small block is no longer made within 5 ms before a tick. On crowded cores, builds with that rule made 5% and 7% fewer blocks than builds without it.

**The allocator is not the cause.** Side by side on the same cores, the replicas of two ledgers took 2.83 cores with mimalloc, 2.79 with glibc's, 2.79 with tcmalloc, and 2.66 with jemalloc, which made 8% fewer blocks.
We take the allocator's share for the first touch of cold memory. The code before these trims took 2.84 there, with 5% more blocks, so **that run showed no gain from them** either. It had one lane into each ledger and seven validators.

What is left to try changes the design: a transport without HTTP/2 between replicas, the engine on the sockets' thread with its sync elsewhere, and one sync a block in place of three.

## The capacity

At 73,000 a second each replica spends 47 µs on a transaction, besides its blocks. By arithmetic half of that is the signature, without AVX-512, and larger batches gain little below 500 of them. The load takes about five cores more.
Twice the rate would leave 28 µs. So it needs fewer than four checks of each signature, and nearly everything else for free.
Two replicas could check and the others believe them, since f + 1 agree. That would save a sixth, and need messages of its own and a pool of unchecked transactions. We did not build it.
The mempool's insertions and removals are 2.3% of the profile at 20,000 a second on one ledger, so its lock is not the limit.

## Built, and not kept

Both are in [`block-timing.patch`](../../experiments/block-timing.patch), with their tests, against `d5030db4`. Each had one pair of runs on the quiet cores.

- **Blocks ahead of their views.** The next leader sent its block once the parent was notarized, and all replicas queued it for the disk, with no early vote. The drain took 7.4 s with it and 6.2 s without, at the same top speed.
  We had guessed that the disk idles between blocks. By the profile's shares, the writer is busy for 37 of the 43 ms.
- **Holding a block for a round's last delivery**, up to 10 ms. The main job made 50 blocks a second either way, in 17.1 cores against 17.5, which is within the spread of its runs.
