# Review of key revisions, leaving, batches and a round of speed work

The reviewer wrote none of this code. The promises are P151 to P157 of [the list](../../testing/promises.md#new-keys-leaving-and-batches). It shared its time with [the EVM's review](evm.md).

## Read for losses and wrong answers

| part | what was looked for | result |
| --- | --- | --- |
| Revisions: the ring, the consensus's signatures, catch-up, the agent's records | a retired key that still counts, a state that depends on a node's own ring | findings 2 and 5 |
| Closing and leaving | a transfer with both a refund and a claim, or with neither | findings 1, 3 and 4 |
| Address records | replays, and growth without a bound | nothing |
| The SQL send, the first debit, a step's effects, doubts after a restore | a send without a debit, an overdraft by two first debits, a gate that `prune` opens | nothing |
| A block's checked deliveries, writing ahead, the rows' trees, the block's fuel, the aggregator's queues | replicas that differ by what their mempools hold, a vote before its write | nothing |
| The gateway's batches | a receipt of the wrong transaction or of a lost era | nothing |

## Run

All had debug builds, three ledgers or fewer, and a busy machine.

| script | what it combines | result |
| --- | --- | --- |
| `restore_after_leaving.py new-keys` | A ledger leaves under load and is gone. A peer replaces its keys, and is restored from a backup between the two. | held |
| `restore_after_leaving.py early new-keys` | The same, from a backup before the leaving. | finding 1, and held after its fix |
| `batches_under_faults.py` | Repeats, rivals for a nonce, bad signatures and junk in each batch, with 16 kills and pauses. | held, for 590 payments |
| `evm/combined.py keys` | A chain and a reference ledger replace all replicas' keys while a backlog drains. All sealers then lose their disks. | held, for 2,185 payments, after the fix of finding 2. That one run, and the reading, missed a deadlock when all keys change at once, which a second review found. |
| `evm/combined.py leaves`, `peer-leaves` | A chain, or its peer, leaves under load, with 14 and 13 kills and pauses. | held, for about 2,600 payments each |

## Findings

| | finding | outcome |
| --- | --- | --- |
| 1 | **A restore lost confirmed credits if their source was gone**, although that source still ran with all its data. Validators signed nothing for it, so 42 messages that `reconcile` had promised, worth 1,431.63 EUR, never came again. | Validators sign for it while it answers. The script is now a test. |
| 2 | A sealer's courier kept its retired key after a revision, and so could read no source. | It starts again with the new key. This was found by reading. |
| 3 | A quorum could mark a leaving ledger as gone while its lanes still took deliveries, and so end the destination's audit of it. | The audit goes on until the lanes are closed. |
| 4 | On a frozen lane, the default of `limits close --from` leaves out a confirmed transfer whose refund a forgery hid. | The runbook says to go further back. |
| 5 | A sealer's store and its `last_signed` depend on its retired key, and the runbook spoke only of agents. | The runbook covers sealers, and `last_signed` is read under any of its keys. |

## Changed checks

Each changed assertion was read beside its earlier form. The SQL tests that declared a batch now use `pay_many`, since that argument is gone, and assert as much.
The simulation lets a source release a closed lane's listed messages, as rule 8.5 does, and gained the check that a closed lane never moves. The test of privacy leaves `Sealing/Seal` to the sealers' own test.
One had a gap, which is closed. The simulation compared a replica's header signatures by key, and so would have missed a seat that signs one header with its old key and another with its new one.

## The reviewer's own failed runs

Eight runs failed for faults of the new scripts, and none for the product's: a key's path, a load that waited for a stopped ledger, a database's login, an asset's home, a request above anvil's size, a command that a database does not take,
the exit code of `verify` for a source's word, and a check that forbade what an adoption rightly repeats. The last now compares balances, credits and the set of refusals from before and after.
A ninth, of `combined.py keys`, timed out before its revision, with three networks on three cores at a load average above 200. It was repeated unchanged on free cores.
