# The engine's journal, and the runtime under it

## The problem

The baseline ran `simplex` on commonware's own tokio runtime. Its source shows two costs that grow with
the rate of blocks or with the neighbours:

- The journal has a file for each view. Making it syncs the file and its folder, and so does removing it,
  on top of four syncs for the votes. Each of those waits for the file system's own journal, which 24
  replicas and 40 validators share.
- At start it calls `syncfs`, and so waits for every other process's dirty pages. On a busy machine small
  networks took up to 4.5 s to start, and restarted replicas 4 to 5 s to recover. We did not prove that
  this call was the cause.

## Options

| | |
| --- | --- |
| Keep it, with fewer blocks | What the baseline does (tag `baseline`). It rules out a block for each arrival of deliveries. |
| Put the journal on a memory file system | Votes would not survive a power cut, and a whole ledger could fork. Not tried. |
| Wrap its runtime, and replace only the storage | Still calls `syncfs`. Not built. |
| A runtime of our own | Chosen. |

`host.rs` and `engine/journal/` implement the engine's five traits on plain tokio. The engine's blobs are a few hundred bytes each
and live in memory; every sync ([now one a view](one-sync-a-view.md)) appends the changed ones to one of two files of 2 MiB that were written once
and are reused, so a sync has one page to write and no metadata. A lap begins with all live blobs, which
frees the other file. The clock is monotonic, so setting the machine's does not fire or freeze a timeout.

## What it gave

It was not measured alone, but together with the first change of pace. On a 32-core machine, one run each of
`steady.toml`, both at 50 ms between checkpoints:

| | blocks a second | send to receipt p50 / p99 | replicas' cores |
| --- | --- | --- | --- |
| before (84da4fc) | 17.5 | 214 / 943 ms | 16.1 |
| after | 57.5 | 135 / 242 ms | 16.8 |

Three times the blocks cost about the same. The first run's host was somewhat contended, so the latencies
flatter the change.

## What it costs

At first the simulation did not cover this journal. It does since [the journal syncs once a view](one-sync-a-view.md). A
test of its own cuts the power at every step around the turn of a lap. Damage in the middle of a lap reads as an
older journal, which is sound only because every start assumes that its disk may be old.
