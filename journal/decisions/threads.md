# Threads, and what waking them costs

## The problem

In a profile at 20,000 a second the kernel took a fifth of the replicas' time, and its largest part was waking another core.
On a virtual machine that is an interrupt through the host. A replica had two threads that shared all its sockets, and each
woke the other whenever it found work for two.

## Options

Short main jobs on a shared 32-core machine. The validators' cores, which none of this touches, show how fast the machine was.

| a replica's sockets | replicas' cores | validators' | send to receipt p99 |
| --- | --- | --- | --- |
| two threads that share all | 10.4, 10.2 | 2.4, 2.0 | 135, 144 ms |
| one thread | 8.7 | 2.0 | 128 ms |
| one thread, and transactions wait at the door | 9.7, 9.7 | 2.2, 2.3 | 134, 131 ms |
| **one for the ledger's peers and one for the world**, likewise | 9.6 | 2.1 | 127 ms |

The first single-thread run promised 1.5 cores, and the later ones suggest half of that. At 100,000 a second one thread gave a p99
of 372 ms in 20.3 cores, and two gave 512 ms in 23.1. An earlier try at one thread had been a disaster (585 ms), but then the
engine ran on it too. Now the engine and the orderer share a thread of their own.

Commit `1871a2a` has the single thread, and its parent the two that share. We took the last row. It costs no more than one thread, and no crowd of strangers can delay a vote between replicas.
A peer still could, until each got [its turns on that thread](floods.md).

## Smaller things

- **The engine's certificates ride with the next vote.** Whoever got the votes has made the certificate already, so they were two
  needless writes of every five. Not measured alone.
- **A validator follows each source in a task of its own.** One task had polled all twelve streams for each frame. Not measured alone.
- **Optimising across crates** saved 0.6 to 1.4 cores of 14 to 20 in alternating runs on an idle machine, and doubles a cold build. Kept.

## What did nothing

- Huge pages for the heap: 19.5 cores with them, 19.2 without.
- A lower priority for validators, so that their signing would not hold up the slowest ledger: p99 144 ms against 135.
