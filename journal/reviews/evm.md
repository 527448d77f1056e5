# Review of the EVM ledger

The reviewer wrote none of this code. It covers the contracts, the recorded execution, the sealers, the courier and the deployment, on anvil and forge only.
The promises are P138 to P150 of [the list](../../testing/promises.md#evm-chains). It took about an hour, which it shared with [another review](review-keys-and-leaving.md).

## What was tried

Every line of the contracts was read against the specification and `host`. The attacks that their own tests already had were read, and not written again.

| attack | how | result |
| --- | --- | --- |
| A body, checkpoint, row, bitmap or range proof that the contracts take and the Rust does not, which would halt every sealer | both decoders compared, field by field | none found |
| Points at infinity or outside the subgroup, other keys under a true digest, a rival `install` | read | held |
| Gas that turns a delivery into a refusal, or reverts it half way | read; a sweep of gas limits with a token and a recipient that burn their gas, on a lane of 2³² − 1 messages | held |
| Re-entry by a token or a recipient, long return data, the assembly's use of memory | read | held |
| Calls and payments to the gateway, the escrow, the council, a token and a precompile | `odd_messages.py` | held |
| Zero, expired and binary payments, a notice of 600 KB, and 32 KiB and one byte more from both other kinds of ledger | `odd_messages.py` | held |
| Replayed or stale votes, the proxy's initializer, `Actions` and `CallFrame` called directly | read | findings 6, 9 and 10 |
| Overflow of positions, suspense and sizes | read | held |
| Kills, pauses and empty disks of sealers, validators and the relayer, a halted chain, and a change of committee beside crashes | `under_faults.py` | held with three seeds, of 4,800 to 5,800 payments each |
| A peer's restore, new keys at both ends during a drain, and the leaving of either end under faults | `combined.py` | held |
| The guide's own chain, with paid gas, a token of six decimals, sealers that get gas late, and finality 8 s behind | by hand | finding 13 |

## Findings

Each of the first six has a test in `Abuses.t.sol` that failed before its fix. Findings 7 to 12 came from reading, and were not reproduced.

| | finding | outcome |
| --- | --- | --- |
| 1 | **A deployment could strand real tokens.** It paid an existing token's backing into the escrow first, and the guide said to repeat an interrupted one, which makes a new escrow. | The last transaction takes the backing. |
| 2 | **A delivered payment was logged as refused.** After an adoption a peer answers a skipped message with `AppliedEarlier`, and the gateway logged `RefusalReceived`. An application could have paid again. | No event for that reason. |
| 3 | **Any account could have another's call refused.** Its 56 sends emptied the lane's fuel, and the recipient's reply then reverted. In `host` the call has paid for its reply. | A reply is free up to its call's fuel. That costs 25 gas a call, which leaves 44 below the target. |
| 4 | A closing lane refused each call in flight that replies, against rule 8.3. | Replies go. |
| 5 | `openLane` opened closed lanes again. | It reverts. |
| 6 | A sealer's account could be the owner. One unattended key then gave both votes, and lifted the owner's own stops. | The council refuses that. |
| 7 | A stranger could stop lanes at an honest handover. After its `follow`, sealers waited 10 s of wall time for their own note, which a halted chain or slow finality exceeds. | The wait counts blocks, and ends when a sealer holds the handover. |
| 8 | A captured source could void the owner's votes on its own limits for ever. Each disclaimer caused an announcement, which took the lane's nonce. | No announcement is due while an order is. |
| 9 | Sealers voted to lift a stop before its evidence was logged, so the owner alone could lift it later. | Sealers vote after the owner. |
| 10 | An order for several lanes takes one lane's nonce. The contracts can execute it after a rival has made it invalid, and then enforce limits that the host does not show. | Narrowed: it needs the owner's vote for both, and sealers log an error. |
| 11 | A late deployment listed assets that the sealers' first register lacks. One payment of nothing in such an asset would have halted all sealers for ever. | It lists only the assets of genesis. |
| 12 | A `max_payload` above what a transaction holds let one notice block a lane. | The deployment refuses it. |
| 13 | `health` called a working chain dead if its finality lagged by 8 s. | It allows for the lag. |

Two more remained after the review. The contracts kept an asset's token and caps when a recovery replaced its entry, and `RefusalReceived` came twice after a peer's restore. They and finding 10 were [fixed later](../decisions/evm-agreement.md).

## Not tried

Any client but anvil. A forgery, a lying sealer and a replaced block were left to the sealers' own tests. A deployment was too quick to be killed half way, so finding 1 has only its test in forge.
The runs had five validators and about 50 payments a second, on a busy machine, and say nothing of speed.
