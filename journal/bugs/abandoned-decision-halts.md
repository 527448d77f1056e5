# A decision of a fork's abandoned branch halts the ledger (open)

**Found by** [the restored tests of abandoned histories](../reviews/archives-under-faults.md#the-checks-that-had-become-weaker).

**Cause.** Both branches of a fork number their views alike, and a certificate names no branch. An engine that gets one of a later view jumps there, logs it and passes it on. It must then build on a block that is not on its chain.
[Voting eras](bug-ledger-4.md) prevented that after a restore. The risk begins with the fork, before any recovery, and ends when the surviving branch has passed the other's last view.

It needs no attacker. A starting replica takes the decision in any peer's status, and a machine that returns with the abandoned disk answers until two peers have told it of the new era. The starting replica finds its own vote in that decision, takes its log for old, and waits.

## Can it do worse than halt?

By reading, no client gets a wrong answer, and no final block is lost.

- A replica votes for a block, or executes it, only if its parent links lead to the last executed one. So one block of the surviving branch rules out every abandoned one.
- A replica without such a block, such as a wiped one, can take the abandoned branch. Catch-up has always allowed that. It stops once f + 1 peers list the new era.
- A nullification names only a view. Replayed for a view that the surviving branch decides, it lets a Byzantine leader have a sibling decided too. An honest replica may then execute the block that the others drop, and needs an empty folder. Each signs the headers of one chain, so only one block gets a finality proof, and clients see no other. This has no test.

## Fixes that we did not make

| fix | why not |
| --- | --- |
| A new voting era for every recovery | It is the one to build, but is not small. Consensus runs ahead of execution, so blocks after the recovery's are decided before anybody knows of it. The replicas must agree on a last block and restart their engines there, also beside an earlier release. It does not cover the time before the recovery, which itself needs a block. |
| Drop a certificate that is far ahead | The sender waits until its view is near. A replica that was cut off needs such certificates. |
| Hold a certificate until its block is known to extend the chain | A nullification has no block. After one that skips views, the engine waits for certificates of those views that never come. |
| Take a certificate only from f + 1 peers | A replica that gives its vote to one peer and dies leaves that peer alone with a certificate. Every ledger would lose its tolerance of one fault. |
| Refuse a certificate with an own vote that the log lacks | One honest replica may not have signed it, and the ledger needs all three. |
| Ignore the status of a peer that lacks the newest era | It stops only the honest sender. A peer that is still replaying its store lists too few eras as well, and its decision may be the only proof of a block. |
| New keys alone | The logs already hold the certificate, and a replica trusts its own disk. Retired keys also count for 30 s of blocks. |

## The way out

[The runbook](../../docs/operating/recovery.md#after-a-fork) drops the logs of votes, which hold the certificate, and keeps the stores, which hold every final block with its decision. New keys then void the abandoned certificates.
All four keys must change, since two honest signatures and the sender's new one would make a quorum.

| play, in `nemesis`, with an abandoned branch of 480 blocks | result |
| --- | --- |
| The decision is replayed at height 21 | No payment in 120 s, nor after a restart. |
| An abandoned disk answers a starting replica | No payment in 120 s. |
| The decision is replayed after 25 s of load, which passes its view | No effect. |
| After the halt, new keys alone | No payment in 60 s. |
| After the halt, three or four replicas start without their logs | A payment in 0.1 s. |
| Then a second replay 45 s later, under the same keys | It halts again. |
| A replay 5 s after a revision | It halts. |
| The whole runbook, and a replay 31 s after the revision | No effect. |

The first two are marked tests, and the last is `a_halted_ledger_goes_on_without_its_logs_and_new_keys_void_the_abandoned_decision`. The others were played once.
One play with real processes had the abandoned disk's halt too. With the runbook's commands the ledger paid again, and its payer's balance was exact. It replayed nothing after the revision.
