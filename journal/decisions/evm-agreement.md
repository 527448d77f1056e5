# Keeping a chain's contracts and its host in agreement

**The problem.** [A review](../reviews/evm.md) left three wrong answers. Two broke the rule that each decision has one owner: the host changed a limit that the contracts did not, or ignored one that they changed.

## A replaced asset

The host set the caps to zero when its recovery took effect. The contracts kept theirs, and the old token.

| option | outcome |
| --- | --- |
| An action after the recovery. | Until the owner votes, the old token can leave as the new asset. |
| Sealers retire the asset without the owner. | That leaves a block or two, and lets sealers alone end any asset for good. |
| One action that retires and moves, in the recovery's block. | The register changes at the block's end, so later transactions of that block would use an asset that the host lacks. |
| **The recovery waits for a retirement, and a second action moves the token.** | Chosen. The host mirrors each call where it is logged, so the two never differ. |

The price is two approvals for each such asset, and a recovery that an absent owner holds up. An asset without a token holds up nothing, or a guilty committee could add a thousand.
The first version let a waiting order create the old asset's token just after the recovery, which a second reading found. Such an order now counts as a token.

Two related holes were closed. The contracts read no register, so sealers now stop a lane whose source has another asset under one id. And an order about a replaced ledger waits until its lanes have begun again, which would have undone it in the contracts alone.

## Rival orders

One nonce for all actions is the simplest cure, but a leaving or a recovery among 128 ledgers would then need 127 approvals, each after the last was executed. An action now takes the nonce of every lane that it names. They only rise, so their sum stands for all.

No nonce covers a revision of the governors' keys between the votes and the execution, since the contracts read no notes. So the host now records an executed order's changes even if it has become invalid.

## Repeated refusals

The gateway keeps one bit for each message whose refusal it has reported. The number of the last would be cheaper, but one forged refusal of a late message would then hide all true ones before it.

## Found by the runs

Both came from tests on a machine with a load average above 400. Their causes were inferred from logs and code, and not reproduced on real processes.

- `evm approve` called an action void that had been executed. anvil can show a block's state before its logs, so the command now reads one more block.
- A sealer whose node lost logs in two answers of three never caught up. At a gap it forgot its last block with events, so across 32 quiet blocks it needed two whole answers in a row. It now keeps that block's events.
