# Closing lanes, and leaving

**Problem.** No ledger could leave. Payments to a dead one stayed debited, its lanes could never be pruned, `health` stayed red, and a removed validator kept its key until the deadline.
[Leaving](../../docs/reference/protocol.md#leaving) was designed in [signed-bytes-2.md](signed-bytes-2.md). These points were decided while it was built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who submits the pages? | Each replica or agent, from its own store. | The command: it may be interrupted, and a lane with 65,536 open claims waits for days. A relayer: it may not be allowed to read the lane. |
| When is a page judged? | From the block after the order. | In the same block: a refusal is logged only at a block's end, so a transfer could be refunded and claimed. |
| Does a closed lane take the end of an era? | Yes. It moves no row. | The design refused it, and so needed two special cases in reconciliations. Both rules are deleted. |
| Does a replaced entry reopen the lanes? | Only if no order closed them. | Always, as designed: the successor would apply or refund transfers that had become claims. Never: a quorum could admit a puppet, let it leave, and so spoil an id. |
| When do lanes become closing? | At the end of the block, with the header that shows it. | At once: the state would be read from the ring on every send. |
| Does a relayer drop a ledger that is gone? | Only while it does not answer. | At once: a Byzantine quorum could mark a running ledger and forge its lanes unseen. For the same reason a replica drops a witness only if its own lanes with it are closed. |
| Do validators sign for it? | Likewise, while it answers. | Never, as designed: a peer that was restored from before the leaving could not apply its lane again, and lost 1,431.63 EUR in a test. |
| Does `status` get a new stage? | No, a new cause. | A stage: the payment may still be applied, and programs that match on stages would break. |

A database's row of a claimed send gets no outcome, because none is known. A send that a restored database still holds for a closed lane is reported as in doubt, and not returned, since the lost history may have sent it.
