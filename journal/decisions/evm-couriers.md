# Reaching an EVM chain: logs, nonces, couriers and the local chain

**The question.** Sealers must read every event through a node that may limit its replies. Deliveries need aggregate certificates, and somebody's gas. The target was 500 transfers a second into a chain with one-second blocks of 30 million gas, at a p99 of 3 s.

**The floor.** 500 transfers take an estimated 13 million gas, so one block holds a second's. A message must wait for one block: 0.5 s in the mean, and 1 s at most.

## Decisions

| problem | chosen | not chosen, and why |
| --- | --- | --- |
| A node limits `eth_getLogs` by blocks, results or bytes, sometimes silently. | Read each block's receipts. The block lists its transactions, so a missing receipt is noticed and read alone. The bloom filter skips other blocks. | Halving ranges on an error. It cannot split one block, and cannot see a silent cut. A sealer reads every header anyway. |
| How many transactions a lane has in flight. | One. The next is built when it is mined, so a message waits between one and two blocks. | Several, or one timed to just before the block. The first pays about 290,000 gas for each further certificate, and the second guesses the chain's timing. Either would save up to a second. Neither was built. |
| Validators sign one checkpoint for each request. | Leave that. A lane asks once a block. | A batch for all sources (protocol.md, rule 3.13). The contracts check each delivery's pairing anyway. |
| The gas of a delivery. | Two fixed estimates: a likely one sizes the batch, and an ample one is the limit. The gateway stops early if both are low. | `eth_estimateGas` finds the gas for the first message alone, since a short delivery succeeds. |
| When a spare courier acts. | When the oldest waiting message is three blocks old for each rank. | When the cursor stands still: a courier that delivers one message a block would then keep the others out. |
| Accounts. | Two for each sealer. | One: a vote to stop a lane would wait behind a delivery's nonce. |
| anvil keeps its chain in memory. | It is saved on an orderly stop, and refused after a kill. | `--state-interval`: after a kill it would go on without blocks that the sealers have signed. |

## Measurements

`tidewater bench`, with the tests' build (`opt-level = 1`) and 40 validators, on 20 cores of a machine whose load average was 60 to 200. Times are from final to applied.

| scenario | runs | applied a second | p50, ms | p99, ms | worst, ms |
| --- | --- | --- | --- | --- | --- |
| `evm-inbound.toml` | 3, all passed | 499 to 501 | 1,587 to 1,647 | 2,111 to 2,703 | 3,189 |
| `mixed-ledgers.toml` | 1, passed | 594 | 213 | 2,472 | 4,252 |

In `evm-inbound.toml` two ledgers pay accounts that already hold the token. A new holder costs more gas. In `mixed-ledgers.toml` the chains used 0.9 cores, and the eight sealers 2.6.

One later run of 20 s each, with four validators on four cores: with a lane's first courier dead, 300 transfers a second had a p99 of 5,554 ms against a target of 7 s, and 100 a second out of a chain had 185 ms against 500. Only anvil was used.

## What failed

- The first sealer never answered `Status`. It shares the agent's ledger, which waited for a connector's lease.
- `send` once called a mined payment undecided. anvil had shown the nonce as used before it served the receipt. Both `send` and the accounts now wait for the receipt.
- A review found that an interrupted deployment stranded an existing token's backing, and that listing an asset which the host did not know yet let any user halt the sealers. The backing now moves in the last transaction, and a deployment lists only the assets of genesis.
- `health` called a chain dead whose finality lagged 8 s. Sealers now report their chain's usual lag, and commands allow for it.
- A change of committee holds a lane into a chain for about two more blocks, while sealers log the handover, follow it and install the keys. By the timeline, that is the worst wait in `mixed-ledgers.toml`.
