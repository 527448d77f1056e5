# A backlog's messages stay in their buffers

**Problem.** Twelve million queued messages take 35 to 40 s, against a promise of 10. In a release build a drained message costs 16 µs of processor time, against a floor of 2.4.
Page faults, copies, allocation and file writes were 42 to 47% of the replicas' and the relayers' time.

**Result. We missed the goals of 10 s and 6 µs by far.** Relayers take 12% less processor time, and the destination's replicas about 3% less, in 15% less memory. That is about 4% of a drain, which the noise of the whole network hides.
A message thus still costs about six times its floor. We did not play `outage.toml` for this entry.

## How it was measured

[`small-drain.toml`](../../experiments/throughput/small-drain.toml) queues 1.28 million messages for four replicas, on a real disk. Each pair of networks ran side by side on the same four cores of an EPYC with AVX-512.
These were debug builds, beside compilers, at load averages of 190 to 310. So our own code was slower than in a release, and the times of the drains, 11 to 16 s, say nothing. Every audit was clean.

## Uploads are encoded once

A relayer copied a chunk into its submission, and tonic copied that again for each replica. A submission's encoding can now have a gap where a large delivery's messages belong.
The replicas' streams share the three parts, so the buffer that a chunk was read into goes to TLS as it is. That saves five copies among four replicas, and changes no byte of a request. Short messages that are ready together still share a frame.

| two relayers, three pairs | before | after |
| --- | --- | --- |
| core-seconds | 4.54, 4.34, 4.29 | 3.99, 3.64, 3.92 |
| thousands of page faults | 153, 140, 149 | 86, 89, 92 |
| the whole network's core-seconds, with both changes | 27.7, 26.3, 26.5 | 28.3, 25.3, 27.5 |

The sources and validators, which did not change, differed by −1 to 15% in those pairs. The two builds were not compiled alike, so the next change was measured with a switch in one build.

## Blocks are written from the same buffers

A replica encoded each block into a buffer of 13 MB, which was new for every segment of 32 MiB. The log now keeps a block's gaps, computes the checksum over the parts, and writes them in turn.
The stored bytes are the same, a large write is still synced about every 4 MiB, and a block is durable before its vote as before.

| four replicas, six pairs | with the copy | without |
| --- | --- | --- |
| core-seconds | 14.3, 12.4, 12.3, 14.4, 13.4, 13.8 | 13.6, 12.1, 12.7, 13.7, 12.6, 13.4 |
| of those, in the kernel | 4.7, 3.6, 3.4, 4.8, 3.4, 3.9 | 4.1, 3.1, 3.1, 4.0, 3.1, 3.5 |
| thousands of page faults | 536, 534, 470, 450, 427, 479 | 308, 295, 392, 327, 354, 394 |
| memory, GB | 1.09, 0.94, 1.07, 1.11, 1.10, 0.97 | 0.82, 0.81, 0.86, 0.88, 1.06, 0.91 |
| the whole network's core-seconds | 24.3, 21.2, 21.0, 24.6, 23.8, 23.8 | 24.1, 22.0, 22.1, 24.4, 22.1, 23.3 |

**We had expected 12% of the replicas' time.** In one pair of profiles, the copy and its faults fell by 0.6 s, and `pwrite` rose by 0.4. We think that the copy had warmed the cache for the write.

## Not taken

These were judged from the code and from earlier runs. None was built.

- **A longer delay before the allocator returns memory.** Never returning it saved 7 to 12% of a drain, for 1 GB more. In two of those three runs the replicas' faults fell by only 7 and 15%, and the relayers' by half, which shared uploads now mostly give.
  Without `unsafe`, only an environment variable sets the delay, and a replica must give back what a flood has made it allocate.
- **A pool of receive buffers.** For the same reason: most of a restarted replica's faults are the first use of its memory, which a pool does not avoid.
- **Decoded fields that share tonic's buffer.** It saves one warm copy. But the codec cannot see that buffer's size, so a relayer could make a small delivery keep 16 MB.
- **Refusing an unwanted upload before its body.** Honest relayers upload 1.02 bytes for each, and a hostile one sends its bytes whatever it has announced. Only a rate limit on useless bytes stops that.
  An honest relayer's uploads are also useless to a replica that has fallen behind and fetches blocks, and slowing them would keep it behind. An earlier trial of such a limit was slower twice.
  It saved no bytes either, which the HTTP/2 window of 32 MiB may explain: three hostile streams had 100 MB of it at each replica, beside a backlog of 290 MB.

## What is left

The replicas' time in one profile after both changes, of a debug build, with three seconds after the drain:

| | share |
| --- | --- |
| our own code and the standard library's, chiefly parsing and executing | 27% |
| copies, and the kernel's page faults | 21% |
| TLS, HTTP/2, gRPC and sockets | 12% |
| files and syncs | 11% |
| hashing | 10% |
| tokio, sleeping and waking | 9% |
| allocation | 5% |
| contracts, signatures, the engine and the rest | 5% |

No part is large, so only a new path can reach the floor. A received byte is still copied seven times: out of the socket, twice within TLS, into HTTP/2, tonic and protobuf, and into the page cache.

1. **Replicas pull chunks** on plain TLS connections, each into one aligned buffer, which they hash and write directly. Blocks name ranges. Nothing unrequested is then read, which is also the answer to hostile relayers.
2. **Sources serve stored chunks.** They now read 64 messages at a time, and copy them three times before TLS.
3. **Parallel execution.** The executor's one thread needs 5.6 s for twelve million.
4. **Cheaper rounds.** In `outage.toml` the other lanes leave a drain 8 to 12 of 32 cores. Four replicas also write 9.8 GB to one disk there, [which takes it 8 s or more](replica-speed.md#a-drain).
