# An EVM ledger executed an order after its deadline

**Found by.** A reading of the orders' deadlines.

**How it showed.** A pay-out had the votes of the sealers and the owner, but was not executed in time. The guide calls such an order void, so governors may settle the claim outside.
Any account could still execute the action, and the claim was then paid a second time. A sealer also votes after the deadline if its newest final block is from before it.

**Cause.** Only the sealers checked the deadline, when they voted. A vote never expires.

**Fix.** Each order's action begins with `checkDeadline`, which reverts once the block's time has passed the deadline. The gateway refuses an order's action without that call, which voids the votes that an earlier release cast.
A sealer casts no vote for an order that has no deadline. It still keeps such an order on its agenda, and records it if an old block executed it, so a chain's history gives the same headers.

| option | why not |
| --- | --- |
| Let votes expire in the council | The council cannot be replaced on a deployed chain. |
| Let the gateway read the deadline from the submission | A gateway that was not upgraded would go on ignoring it, in silence. An unknown call reverts there, and `evm actions` names the remedy. |
| Let the sealers execute a rival when an order expires | It needs the owner, and races with the stranger. |

**Tests.** `Deadlines.t.sol`, `evm/expired_order.py` in `testing/regressions`, and `an_order_without_a_deadline_gets_no_vote_and_replays_if_it_was_executed`.
