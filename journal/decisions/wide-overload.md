# A wide network that is short of processor time

**The problem.** On 8 cores, 64 ledgers that were offered 60,000 messages a second applied 7,400, and needed 31 s to catch up. A change of committee among 100 validators is a brief overload of the same kind.

**The floor.** A node that is behind needs one delivery for each lane, however many rounds it has missed. So the cost of a message should fall as the delay grows.

**The causes.** Lateness made more work.

- A relayer took late checkpoints for a narrow link, dropped their messages, and read each lane instead. It did the same when a certificate was 50 ms ahead of the stream.
- It hashed all of a header's rows again for each lane's batch.
- Aggregators sent requests to validators that were only behind.
- Ledgers made as many checkpoints as ever, and every validator and relayer verified each.

**The decision.** Remove the first three, and let each ledger lengthen its checkpoint interval when certificates stay late (`CheckpointPacer`).

We did not choose to refuse transactions sooner, which lowers the rate without lowering the cost of a round. Nor do validators skip checkpoints by themselves, since a quorum must sign the same one.

**What failed.** With the pacer and the fewer requests alone, the rate was 6,200, and only the drain was shorter (20 s against 31). With the first two causes removed too it was 14,700, on the same busy machine. We did not measure that build without the pacer. The pacer's first form also reacted to a handover's stall, so it now ignores two seconds of lateness.

**At a handover,** a validator begins the next epoch from the header that it has accepted, which saves a request to each source. A relayer remembers who sent invalid votes, and among many ledgers lets the handovers pass before it reconnects for a newcomer.

[The figures](../measurements/cost-by-width.md) are from a quiet machine.
