# A replica that fell behind stayed behind

## How we knew

On a 32-core machine whose host took a third to a half of the CPU away, `steady.toml` did not merely slow down.
It carried 8,000 to 13,000 of its 20,000 messages a second, and the time from send to final rose for as long
as the run lasted, to 20 and 50 s. Final to applied stayed under 2 s, so the queue was in front of the source.
The same happened once on our own machine, beginning at the moment that a profiler was attached.

## The wrong guess

Retries: a slow ledger makes clients send again, which makes it slower. But the client sends again only what a
later transaction has overtaken, so a ledger that is slow throughout gets no retries to speak of.
(That was [not true until later](client.md#a-probe-that-answered-itself).)

## The cause, as far as we showed it

The client sent each transaction in a frame of its own, and the replica took one frame at a time: a signature
checked singly, two locks, a wake-up. That is a fixed cost for each transaction, however long the queue, and
the windows were so large that the client never felt the queue and never began to batch.

Now a replica takes every frame that has already arrived as one batch, so it gets cheaper as it falls behind,
and the client gathers for 3 ms after each frame that it sends (41aa2bb; [now 7](pace.md#looking-for-the-next-millisecond)). The first transaction after a pause
still leaves at once. Both changes were made together, and we did not measure them apart.

Since then no run has shown it, at load averages up to 260 on 32 cores. Offered 300,000 a second, the network
carried 88,600, against 82,300 when offered 100,000, and lost nothing.
