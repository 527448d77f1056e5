# Review: a captured ledger against joins, homes and outcomes

The attacker holds every replica key and governor key of one ledger, a founder or a newcomer. Everybody else is honest. The targets were the growing register,
the new bodies, locking at an asset's home, refusals and applied roots. The review was short, and mostly by reading. Its exploits run the real host and the agent's
state machine in memory, with real certificates. **None was run against real processes.** Each of the first three failed before its fix.

## What broke

All three let a captured destination fill an honest source's disk. The attacker makes the traffic itself: each invalid message causes a refusal, and each call a reply.

| attack | before | the fix | test |
| --- | --- | --- | --- |
| Acknowledge a true head, and then a greater count under a false root | The true heads kept making room, but nothing was pruned while the newest count was unconfirmed, which was always | Prune up to the confirmed count, and not all or nothing | `a_false_root_after_each_true_one_cannot_fill_the_disk` |
| Acknowledge under false roots only | The count emptied the backlog, so only 2 × `lane_limit` messages bounded the disk. With replies of 62 KB that is about 2 TB (calculated), where limits.md promises 8 GiB | Only confirmed messages leave the backlog | `a_false_root_does_not_empty_the_backlog` |
| Acknowledge truly to an agent, but always withhold the last message of the reverse lane, so that nothing settles | The agent released only messages with an outcome, and the lane still had room: 40 of 40 messages were kept at a `lane_limit` of 4 | At most `lane_limit` confirmed messages wait for an outcome | `a_destination_that_never_settles_cannot_fill_the_store` |

One number, `RelayState::confirmed`, now drives pruning, state sync and the backlog. Before, a replica that returned by state sync fetched only the messages above an unconfirmed count.

The fixes have two costs. A lane whose backlog is full opens only when its destination is within 256 checkpoints, and not gradually. A send that has had no outcome for
`lane_limit` later messages and a week may never get one. The alternative for the third was to make room only for settled messages. It was rejected, because settling needs the
reverse lane, which a full lane pauses, so two honest ledgers could stop each other.

## What is left

- **A refused transfer holds locked value for one step of an agent.** The first pass assumes that the connector accepts everything. So a transfer to nobody can leave too little locked
  for an honest transfer from another ledger in the same step, which is then refused as `OverCap` and refunded. A refund would be suspended. The attacker's position stays 0, so it can repeat this, and
  `tidewater positions` shows nothing. It needs a cap that would let it take that value outright, so it gains nothing new. `a_transfer_that_the_connector_refuses_holds_locked_value_for_its_step`
  records it. A fix would put off the rest of the step's deliveries at the first `OverLocked`, which changes what a step contains.
- A destination that never settles leaves a PostgreSQL ledger's sends to it without an outcome, and can later settle them all in one step. The time of that step was not measured.

## What held, by reading only

| attempt | why it fails |
| --- | --- |
| Amounts up to 2¹²⁸, unknown assets, and refunds of numbers never sent | The cap is checked first, totals saturate, and an asset's id is checked before it is an index |
| Headers with shorter or longer lists, or a recovery to a committee from before a join | Validators sign only their own register's length. Other readers use `get`, or index only after a checked delivery |
| A recovery or handover with invented entries | A ledger takes entries only from its own committee, and other nodes only from the validators' changes |
| Never handing over, or hiding a change, to block a join | Each ledger has its own task, and one honest ledger reports the change |
| Applied roots that make a validator's two votes conflict | `AppliedFell` is transitive, and the signing rules check it against both neighbours |
| Making the agent's second pass miss an effect of the first | A refusal only leaves more room, and pauses are fixed for the step |
| A false outcome on another lane | An event's destination is the certified source of the refusal or the certificate |

The explorer, the Python client and the commands for joining were not read.
