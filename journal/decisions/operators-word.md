# A ledger proves that it is whole, or its operator vouches for it

**The problem.** A restored ledger could abandon blocks that it had signed, and then had to decide again without the inputs. That procedure is to go. But it was also the only way on for a ledger that
had lost nothing and could not prove it: one surviving store, a backup of a stopped ledger, a move without the marks. The other way, `skip_validator_checks`, turned off every check at once,
so it started an old backup as readily as a current one. Two invariants judge what replaces them:

- **One chain.** Within the fault model, all headers that a ledger signs form one chain.
- **No silent loss.** A signed block can vanish only by a false word of its operator or a rollback beyond the fault model, and only if no validator that answers has seen it or a later one.

## The rule

A ledger signs only if both of these hold.

1. **The restore check**: nobody shows a later signed header, and a quorum of validators name none.
2. **Its own proof**: f + 1 current stores, or f + 1 own logs of votes. A quorum stored each final block and voted for it, so one of those did.

An operator's word makes one store count as current. It needs a stricter first part: the quorum must answer from its own logs. `Polls::permit_word` decides that.

| question | options | chosen, and why |
| --- | --- | --- |
| How many replicas need the word? | One, which tells its peers. All. f + 1. | f + 1. With one, a Byzantine replica could speak for the operator. With all, four operators must act. Counting it as a current store adds no new rule, and one command reaches all replicas of a host. |
| How is it given? | A setting or a file. A command to the running replica. | The command, which holds a lock while the replica takes the word. A setting stays, and a file comes back with the next backup. The word names the height, and lapses when a later block turns up. |
| How is it recorded? | A reserved recovery nonce. A flag of the block. | The flag, which gives the event `Vouched`. Any peer can have a nonce of its choice put into a block. It names the vouched height, and a replica votes for it only if it or f + 1 peers hold that word. Under rules 1 the state keeps the height, and the event follows the switch. |
| Must the first block have the flag? | Refuse any other. Propose it until one has. | Propose it. Refusing deadlocks if one replica went on by a word and the others by a proof that arrived a moment later. A faulty leader delays the record by one block. No store is sealed as current before it, so a restart before the record asks for the word again. A replica gives up after 64 blocks, which happens only if its peers went on by a proof. |
| What is left of `skip_validator_checks`? | Nothing. All. Only the wait. | Only the wait. A ledger that missed a handover needs it. It now asks all the same, and waives silence, unproved claims and certificates, which a guilty committee can forge. |

## Why no block is lost in silence

Let block B be final and missing from the data that starts.

- With its own proof, one of the f + 1 has B or its vote for B, unless that disk was rolled back together with its marks.
- With a word, the word is false. If a checkpoint from B on was certified, more than f honest validators logged it. Any quorum with its own logs holds one of them, and it does not confirm.

So only blocks after the last certificate can vanish. No other ledger has applied a message of theirs, so no certificate can deliver a payment that was never debited. A validator that has signed such a checkpoint
and has its log does not sign against it. One that has lost its log may, and that is the fault that the model already allows f validators.

## Validators that have lost their logs too

With backups of everything, nobody can refute a false word. The other ledgers cannot stand in, since they may be as old. The validators would then sign against their own forgotten votes, which names honest signers,
and anybody who kept an old certificate could deliver a payment whose debit is gone. A new era does not help a peer that has not adopted it, or a proof that is checked offline. So no word counts there, and such backups
give only a new network. Its id differs, so no old signature means anything in it.

A whole network that was stopped and moved is another case. Each replica's log ends at the mark beside its key, so its store is current and no word is needed. The validators count as having lost their logs,
so every ledger must also answer. An archive that is unpacked after the original has run on has the same bytes as that move, and no program can tell them apart. It is a rollback of every copy and every witness.
The runbook for backups leaves out the marks and the vote keys, so it cannot lead there.

We considered asking for a word after every move, which would put that case on the operator too. A moved network's validators have copied logs, so it could then never start. That is what happened to agents, which [now have a proof of a move too](moving-an-agent.md).

## A ledger that has forked

Its validators may hold a header of the other branch, which it will never have. `skip_validator_checks` used to start it, and no longer overrides a header. So a ledger that has evidence of two of its own
headers in the present era passes over that era's headers. It still needs its own proof, and no word counts. Evidence against the committee does not do that, since the ledger's own headers are then true.
We found this when a test's forked ledger did not come back from a restart.

At first only evidence in the state counted, and only for replicas. A ledger that stopped before a block had recorded the fork passed through the governors' order to abandon blocks, which is gone.
So evidence in the mempool counts too, for every kind of ledger, and a replica makes it when a shown header differs from its own at that height. Letting a waiting recovery pass the check was the other option.
It would have let governors start an old backup again. Evidence in the mempool counts only if the ledger has one of its two headers: a reading found that public evidence would otherwise start data from before the fork. A longer branch without evidence cannot be told from a loss, and is treated as one.

## Validators see every effect

The check is only as good as the last checkpoint, and an opened account or a deployed contract moved no lane and got none. Execution honours a request for a checkpoint only if a lane has moved or a block had a recovery nonce.
Changing that would change the replay of stored blocks. So the leader adds the nonce 0 to a block with a transaction, or after an executed event that no checkpoint covers. That costs 8 bytes a block.

Acknowledgements and outcomes are left out. They repeat what a peer has signed, and relayers bring them again. By counting, they would give a lone payment three checkpoints in place of two.

Followers do not check for the nonce, so a faulty leader delays the checkpoint until the next leader's block.

## Marks that cannot be trusted

- **A read-only folder of keys** could not note that the node had used another data folder. The node now treats its data as a copy at every start. Making the folder writable later brings the stale marks back, which is a rollback of the marks.
- **A restored `first-start`** made an empty log pass for a complete one. A replica's log without a vote now proves nothing once the ledger has a block, and a validator's does not count for a word. We did not call such a log lost outright: a replica that starts late for the first time would then wait for every peer.
- **A restored `KEY.rotation`** is void for its epoch once a prepare certificate shows a vote that it lacks. Votes that reached no certificate leave no trace.

## What failed

- The test of an old archive had stopped the validators before it opened its account. No rule can pass that, since the disk then has the bytes of an earlier crash. It now lets them run, and failed before because they were shown nothing.
- Two tests forked a ledger with `skip_validator_checks` beside running validators. That no longer works, so they roll back the marks too, while the validators are down.
