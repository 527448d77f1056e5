# Review: one captured ledger with its governors

The attacker holds every replica key and governor key of one ledger. Its goals were to stall a lane that it is not on, to exhaust an honest node,
to gain more than its cap, to have a validator named, and to make a client say something untrue. The exploits are in
[`crates/cli/tests/captured_ledger`](../../testing/e2e/tests/captured_ledger), and each was run before its fix. All figures are single runs of a test build,
with 3 ledgers and 4 validators, on an overloaded machine.

## What broke

| attack | before | the fix | after |
| --- | --- | --- | --- |
| Deliveries that repeat 3 MiB and add one empty message. The budget counts only what is new, and the block stored all of it. | 30 messages took 90 MiB of each replica's disk | A leader cuts off a beginning that is applied, if it is over half | under 8 MiB |
| One delivery of 13 MiB, after which no other lane fits in the block, or of 400,000 empty messages | admitted. The starving of other lanes was read, and not run | No delivery above a third of a block is admitted, and a message weighs at least 22 bytes | refused |
| The end of an era, with 1,024 keys, as often as it is taken | payments between the honest ledgers went from 0.1 s to 1.4 s | Leaders propose 4 KiB of them a second for each source | about 0.2 s |
| Replies about handovers that are slow to decode, and fail before they are charged for | 0.89 of a validator's one thread; payments took 309 ms | Each ledger's connections and task have a share of the processor | 0.24 cores and 80 ms, with a costlier reply, since the first is now skipped unread |
| Cursors at any rate | 1.09 cores of a relayer | The same, and a reply is at most 4 MiB unless it is bulk or holds entries | 0.45 cores |
| Lists within the list `following`, which the codec did not count. One replica is enough. | replies of 3 MiB took the gateway from 27 to 946 MiB | The build fails if an inner message has a list. A connection holds at most 80 MiB of incomplete replies | under 128 MiB more |
| Blocks full of receipts for messages that nobody sent | a gateway's session grew to 982 MiB in 300 blocks | Early receipts are bounded by size | under 384 MiB more |
| Pausing and resuming a lane, so that uploads count as lost | 44 reads of 1.5 MB a second from an honest source, without end | A token bucket for reading a message again | under 10 a second |
| A header with the greatest time | a panic in the gateway, which ends a release build | Saturating addition. No other overflow in the relayer or the gateway was found to be reachable | answered |
| Slow headers | `/readyz` gave 503 after 35 s | It reads only tips. A survey waits 3 s for a search, and asks only a lane's destination why it is frozen | answered |
| A tip that no validator was shown | `health` called every validator an hour behind, with a margin of -3 | A validator is behind only if two ledgers show it | margin 1 |
| Beginning an era with the committee of an honest ledger's plan | `recovery adopt` adopted it too. By reading, it could also fail that command for the honest lane | Governors name the sources, with `--from` | not adopted |
| Announcing a budget of 2³⁶ | the limit on the backlog that it never acknowledges was gone. Shown on the state machine only | The source's own budget bounds its backlog | 6 replies of 20, as without it |

An announced budget of one byte a second would also have added a chunk to the backlog's count in every block. That was found by reading, and the count is now bounded.

## Why these fixes

- **Shares of the processor, and not more prices.** Checkpoints and handovers already had a cost model, and the attack used what the model could not see: bytes that
  were decoded and then dropped. Timing each step needs no model. A thread for each ledger would isolate them too, but would let one burn a core in each of 40 validators.
- **Ends of eras are paced in the mempool, and not in the state.** Ignoring every end after the first would let an adoption reopen a dead era. Pacing changes no rule of
  the light client, and an honest recovery of 40 members delays the next by about two seconds.
- **Cutting, and not charging, an overlap.** If the budget counted it, any relayer could pause an honest lane.
- **The plan cannot say whom to adopt.** It may pass through the captured ledger's governors, and each ledger may use its own copy.

## What held

These were read, and not run: the signer's rules across epochs, eras and restarts, with empty trees under false roots; the cap, refunds and the suspense account;
the bounds on evidence; the agreement on a successor, which asks no ledger; and the erasure of keys, which a captured ledger delays only until the deadline.

One existing test was wrong. It read the end of a fork's first branch while that branch still ran, and in 3 runs of 30 the validators had signed one more true checkpoint.

## What is left

- The shares were not measured at full size. They are 0.1 and 0.15 cores for a ledger in a validator, and 2, 0.2 and 0.1 in a relayer. The gateway has none.
- A connection may still hold 80 MiB of replies and a window of 64 MiB, and there are three to each replica.
- A delivery's certificate and proof count against no budget. A source that delivers one message at a time can store 96 of them in each block.
- A source that has left 2 × `lane_limit` refunds unacknowledged can acknowledge one at a time, and have a whole delivery stored for each message that is applied. This was read, and not run.
- The cut of a delivery hashes up to 4 MiB while the leader holds its mempool's lock.
- A destination that pauses and resumes its lane also has the relayer send its last 1.5 s of live messages again each time. That costs the source nothing.
- A validator that is behind on only one ledger no longer shows in `health`. That ledger's lanes show as late if it matters.

## A later failure

The test of a flood of cursors usually sees the relayer take 0.45 cores, and once saw 1.21, where it allows 0.75. We did not catch that run's cause. All of a ledger's
connections shared the two cores that a backlog needs, so nothing kept the flood below the test's bound. Now only the bulk connections have that share, and the others a quarter of a core.
The test is unchanged.
