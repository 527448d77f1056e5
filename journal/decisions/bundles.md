> **Partly superseded** by [rotating-leaders.md](rotating-leaders.md).

# One bundle for each destination and round

## The problem

A relayer uploaded each lane's delivery to each of four replicas, and each answered. With six ledgers and three relayers that is
720 frames a round. Rotating leaders made it necessary, since anybody might propose next. Two guesses rationed the cost. A follower left
a delivery unchecked for up to 100 ms in the hope of meeting it in a block (`outlook`), and a leader waited up to 20 ms for lanes
that had moved lately (`expects_more`). With a stable leader, neither is needed.

## What was built

**A bundle** holds the deliveries that are ready for one destination, and goes to its leader. It waits for no lane. A round's
certificates are completed by the same validator's frame, so they are usually ready together. The leader checks the bundle on one worker and
adds it to the pool under one lock, so it makes one block. Three relayers send 18 frames a round, and get no verdicts.

| question | chosen | not chosen |
| --- | --- | --- |
| Who leads? | What f + 1 replicas say that do not lag. Until then, all get the bundle. | Any f + 1: a liar and a replica that is cut off could flip the answer at will. |
| The cursor does not follow | After twice the usual time and 30 ms, all replicas get the bundles for 10 s. A new leader gets what is unconfirmed at once. | One retransmission for each bundle. A leader that drops uploads but takes its peers' forwards is never deposed, and would cost that timeout in every round. |
| A follower has what the leader lacks | It forwards: a bundle at once, anything else after 50 ms. It complains 100 ms later. Both are four times as long for a large delivery. | Complaining without forwarding: any relayer could depose an honest leader by uploading to the others only. |
| How is that wait measured? | By the times of executed blocks, and at most 32 blocks. | The follower's clock: one that is slow to execute would blame the leader. |
| Several honest relayers | A bundle that arrives during another's check waits for that one check, and is then usually redundant. | One check at a time: an attacker's connections could queue ahead. |
| A relayer front-runs with one message | A small delivery that stops short of its certificate causes no block before the tick. | A block for any delivery: the honest bundle would wait out the least time between blocks. |

Large deliveries (128 KiB), chunks of a backlog and lone acknowledgements still go to every replica, with verdicts. Proposals
[leave large ones out](bodies-beside-consensus.md), so the followers need them. They use other connections and other permits than bundles do.
A leader now has at most 36 MiB of backlog proposed and not executed. With pipelined blocks it could have been eleven blocks of 12 MiB, all
ahead of a live lane. Routine cursor updates go to relayers in batches 30 ms apart.

## What was planned and not done

- **The wait of a certificate for its own messages stays** (`pending_certificates.rs`, once the lobby). It looked like a guess at what is due.
  It is a join of two streams, and without it a certificate that overtakes its messages costs a read for each lane.
- **Shared signatures are not encoded once.** Five certificates repeat about 1.8 KB each. In a profile of four replicas, all SHA-256 and all encoding together were
  6% of the consensus threads. The block would need the same change to gain much, and that changes its bytes.

## What it cost, and what was measured

The deferred checks and `outlook` are deleted. But this part of the path grew, by about 600 lines with its tests: rotating leaders had
made every follower a proposer within four views, and forwarding, censorship detection and the retransmission timer now have to replace that.

All runs were on a 32-core machine with a load average of 170 to 220, so **they say nothing about latency**.

- Full size, 5,000 messages a second, `checkpoint_ms = 40`, five attacking relayers, before the batching of cursors: the honest relayer took 0.27 cores and the attackers 0.59
  together, at 21 checkpoints a second. The relayer's profile is flat: allocation and copying 20%, the kernel 18%, Ed25519 13%.
- That run had 2.0 deliveries in a bundle, not five, and three bundles in four went to every replica. We take both for effects of the overload, in which validators sign
  different batches and timeouts are frequent. `relayer_bundles` and `relayer_broadcast_bundles` will show whether that is right.
- A backlog of 1.5 million on three ledgers, with three of five relayers attacking, played side by side with the release build of `aace26a`: 11.1 s against 11.2 s. Leaders
  changed several times during such a drain. The backlog of 12 million was not played.
