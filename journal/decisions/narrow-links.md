# Progress on narrow links

## The problem

[On separate machines](../measurements/separate-machines.md#a-stall-on-narrow-links) a ledger stopped altogether when its links carried less than its load. Sizes were fixed, timeouts stopped growing, and every retry added to a full link.
We played both shared scenarios with seven validators and 25 s of narrow links, and `narrow-exit.toml` with 8 Mbit/s in place of 12, since fewer validators leave more room.
Every figure here is from a single run of a development build on a crowded machine, unless it says otherwise.

## Between the replicas

| `narrow-links.toml` | messages a second (1,000 needed) | answers, p99 (2 s allowed) |
| --- | --- | --- |
| stable leaders | 1,018, with none for 9 s | 12.0 s |
| terms of 48 views | 1,037 | 11.5 s |
| [rotating leaders](rotating-leaders.md), a timeout that grows, and blocks and a mempool that shrink | 352, 800, 1,286 | 3.0, 2.8, 3.6 s |
| and the two changes at the end of this section, with 200 ms a block and four blocks in the mempool | 2,115 | 2.1 s |
| the same, with 400 ms and three blocks | 2,651 | 1.1 s |
| that, with the file unchanged, in a release build on a quiet machine | 2,609 | 1.0 s |

- **Blocks shrink** until their size adds at most 400 ms to a view (`pacemaker/block_size.rs`). A leader learns only from its own blocks, so no other can shrink them. What a small block takes is left out, or distance alone would shrink blocks to nothing.
- **The mempool** holds three such blocks, and tells the rest to try later.
- **Nothing is sent twice in a hurry.** A proposal is never asked for. A block that a quorum voted for is asked for after half the timeout, and then ever less often. A failed view's proposal is dropped from the send queues,
  though not from the kernel's buffers. A replica that catches up waits for a peer's blocks twice as long as they last took.

We expected that to be enough, and it was not. Each replica filled its mempool with other transactions, so blocks carried many that the client had already given up. And when the links became narrow, each leader in turn first tried the whole backlog.
So a block is now at most twice as large as its leader's recent ones, as in TCP's slow start. And a client that may give up keeps no more in flight than became final in the last 600 ms, or about 1,000 transactions.

## From the replicas to the relayers

Each relayer gets every message from f + 1 replicas, with the checkpoints. That is six copies for three relayers. On a narrow link the streams fell behind, the relayers read the same messages again, and each slow read was repeated at all four replicas after 100 ms.

| `narrow-exit.toml` | messages a second (3,000 needed) |
| --- | --- |
| before | 688, with almost none for 15 s |
| without the streamed messages, and with reads that back off | 3,616, 3,314, and 4,007 once tuned |
| that, with the file unchanged, in a release build on a quiet machine | **1,634** |
| that, scaled down with 5.5 Mbit/s | 1,850 |
| and with more time for other relayers' chunks | 2,592 |
| that, for the full 45 s | 2,531, 2,806, 3,120 and 4,004. The last took 6.0 s to recover, where 5 are allowed, at a load average of 177 |

A relayer now does without the streamed messages for 30 s once four checkpoints in a row were queued for 400 ms. The wait before a bulk read goes to another replica doubles each time, and later reads start from it. Reads halve when they take a second, where it was two.
We did not try dropping the messages at the replica, which cannot see its queue behind the buffers of HTTP/2 and TCP.

Our scaled-down copy was too kind. By our arithmetic, the streams to 40 validators take about two thirds of the 48 Mbit/s, mostly for consistency proofs, and 5.5 Mbit/s imitates that.
Below 2,048 messages a second on a lane, every relayer's hedge ran out each second, and all three read the same messages. So a relayer whose own reads take half a second or more now adds three times that to its hedge, and 6 s at most.
[Shrinking reads in proportion to their time](../../experiments/proportional-reads.patch) gave 3,209 in one run on an overloaded machine, and 5.6 s to recover. That is within the noise, so we left it out.

## Claims as small as reads

A trace of every read in `narrow-exit.toml` showed two causes of waste. A relayer claimed 8,192 messages, but its reads had shrunk to between 64 and 1,000, so one chunk took it several seconds.
The cursor then moved at that one relayer's pace, and the others read the same messages when their retransmission timers ran out, or when another replica took over the claims.
Reads also went to the replicas in turn, though one answered in 10 ms and another in 3 s, so the slowest came to hold every open read.

Since `d1f17335`, a claim asks for no more messages than the relayer reads at once, and a bulk read goes to the replica with the fewest open. We did not measure the two apart.

| release builds, the file unchanged | messages a second (3,000 needed) |
| --- | --- |
| before, on a shared Xeon | 2,633 and 4,072 |
| after, on the same Xeon | 4,659 and 4,820 |
| after, on an EPYC that ran nothing else | 4,431 |

Two other options were only reasoned about. A longer lease would not have helped, because an expired claim is granted again only when nothing else is unclaimed, which is rare while a backlog grows.
Sending validators only the new subtrees of each lane would save about 900 of a checkpoint's 2,000 bytes, but every reader would have to keep each lane's frontier.

## What is left

- By our arithmetic, the streams to the validators still take two thirds of the link in `narrow-exit.toml`.
- About a third of the messages that relayers read there are still duplicates, and for the first 15 s more than half.
- A replica that fetches a snapshot waits 2 s for each 256 KiB, which needs 1 Mbit/s.
- [On separate machines](../measurements/narrow-links-on-machines.md) this held with one client, also with loss. **With eight clients it did not.**
