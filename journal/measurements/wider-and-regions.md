# 512 ledgers, and the loss of a region

**By extrapolation, 512 ledgers would take about 300 cores before any database or gateway, and the relayers would be the limit. No committee in three regions survives the loss of whichever one fails.**
Nothing here was played. The inputs are [the costs from 6 to 128 ledgers](cost-by-width.md) and [the target on 40 machines](target-on-many-machines.md).

## 512 ledgers

Assume 100 validators, 16 sharded relayers, one replica a ledger, a round every 250 ms, and 100,000 small messages a second.

| role | measured | at 512 ledgers |
| --- | --- | --- |
| Validators | 0.29, 0.27 and 0.30 ms for each source and round, among 24, 64 and 128 ledgers | 204,800 such pairs a second are 61 cores. At the floor of 0.4 µs, the 384 further rows of each header add 31 |
| Replicas | 55 cores at the target. A round takes one of them 23 ms among 128 ledgers and 40 validators, of which about 0.17 is for each validator | With 100 validators a round is 33 ms, so 17 of the 55 cores go to rounds, and 38 to messages. Four times the rounds make 106 |
| Relayers | 23 cores at the target, and 1.0 to 1.7 each. One's cost follows the sources times the validators, and hardly its shard | Four times that, or 92 cores |
| **All** | **106 cores**, with 33 validators silent | **About 290** |

Cores are not what would stop it:

- **A relayer counts all votes in one task.** That is 51,200 votes a round. Votes and headers are the part that no shard divides.
- **A relayer reads whole headers.** One has 17 kB among 128 ledgers, so 512 of 68 kB are 139 MB a second for each relayer. Validators get deltas, and relayers would need them too.
- **Memory grows with the square.** Among 24, 64 and 128 ledgers a relayer took 0.13, 0.32 and 0.79 GB, and a validator 36, 59 and 108 MB. Parabolas through those give 8 GB and 0.7 GB. Three points make that a rough figure.
- **Nearly every message would be a delivery of its own.** There are 261,632 lanes for 25,000 messages a round. A delivery already carried only three or four at the target, with 1,500 bytes of proof for each.

So it needs deltas for relayers first, and then headers that a few gatherers bring in one frame, since [sharing hashes and signatures](../decisions/sharing-a-rounds-work.md) saves little of a pair's cost. A round of 500 ms would halve all but the messages' 38 cores, and add up to 250 ms to the p99, which has no such room.
Databases come on top. At the 0.7 ms that [a payment between two databases](after-the-deletion.md) took, a quarter of the traffic is 18 cores, without standbys and agents.

## The loss of a region

No loss of a region can forge or reorder a message. The question is whether lanes go on, and which ledgers lose their data.

| what | why three regions do not suffice today | what it needs |
| --- | --- | --- |
| The committee | A quorum of 100 is 67. One of three regions has at least 34, which leaves 66. Among 40 it is 26 of the 27 that are needed | Four regions of 25. Lost validators count against the same 33 as liars, so only 8 more may then be silent. With five regions, 13 may |
| A database | The target puts its synchronous standbys in its own region, so all current copies go together, and it ends in [a succession](../../docs/operating/succession.md) | A synchronous standby and a standby agent in another region. Every commit that waits for it then takes 30 to 80 ms more: the application's flush, and each step's at both ends |
| A ledger of one replica | Its mirror is a volume that the same machine writes | Four replicas in four regions. Across continents that [more than doubled](../../docs/reference/machines.md#three-regions) the time to a receipt |
| Relayers | Each destination has three, and its shard does not know their regions | An operator who puts each destination's three in different regions. Losing one of three already raised the target's p99 from under 930 to 1,034 ms |
| Gateways | A client that knows only its region's loses them | Addresses in two regions. Repeating a transaction there is safe |

To keep 33 liars beside a lost region, the committee must have 3f + 2c + 1 members, where c is a region's. With four regions that is 200 validators and a quorum of 117, which is not the protocol's two thirds. With two thirds, c + 33 must stay under a third, which four regions reach only at 400.
