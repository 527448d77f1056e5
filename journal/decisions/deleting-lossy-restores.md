# Deleting the restore that lost blocks

**No ledger executes an order that abandons or mends lost blocks.** [One history](one-history.md) has the reasons. This entry says what became of each known way to lose money, and what remains on a ledger that an earlier release restored.
The verdicts come from reading the code, unless a test is named.

## What went

A recovery with `lost`, reconciliations, deferrals, statements, skips, doubts, second runs of calls, the inbox archive, and the voting eras that a restore began.
That is 37 whole files of the product with 5,231 lines, comments included, and branches in many others.

| part | whole files, in lines |
| --- | --- |
| The rules in `host`, and the reference ledger's payees | 1,743 |
| The planners in `governance` | 1,122 |
| The commands and the client | 1,359 |
| The inbox archives of the store and the agent | 671 |
| The agent's doubts, and their SQL | 336 |

## The thirty known issues

They are numbered in the order in which the README of `2fe935e7` listed them. "Cannot occur" means that no order or restore of this release leads there.

| | the issue | verdict |
| --- | --- | --- |
| 1 | A refund's claim that was paid to a lost account is paid again. | Cannot occur: no pay-out or account is forgotten. |
| 2 | A lost account's late debt is never collected. | Cannot occur: no debt is added. A debt that exists stays, and is collected from its account's credits or claims. |
| 3 | A delivered call fails, or takes another branch. | Cannot occur: a call runs in one block, whose time and order are kept. |
| 4 | The wrong one of two expired calls runs, or a call is answered twice. | Cannot occur: no call is matched by its content, or delivered again. |
| 5 | A refused call runs. | Cannot occur: no outcome is read back from a peer. |
| 6 | A ledger that was restored beside a gone one makes claims in place of refunds. | Fixed: the converter drops a closed lane's wait, and the rule that made those claims is gone. |
| 7 | An earlier release's backup lists no files, and may lack its inbox. | Cannot lose money: no debit depends on an archive. `restore` says that it cannot tell whether such a backup has its oldest receipts. |
| 8 | A call that had run expires. | Cannot occur: no expiry is judged twice. |
| 9 | A contract repeats its onward call. | Cannot occur: no contract runs twice. |
| 10 | An old archive of a ledger's data and keys passes for a move. | Fixed where a validator has seen a later block, since [every effect gets a checkpoint](operators-word.md#validators-see-every-effect). The rest is 19. |
| 11 | A send in doubt is debited twice. | Cannot occur: there are no doubts and no lists. A database with an open doubt is not upgraded. |
| 12 | A paid refund is skipped, credited by a statement, and paid again. | Cannot occur. A claim that an old statement left is now guarded, as below. |
| 13 | An account spends a lost payment's value after a deferral. | Cannot occur. A ledger with a deferred open lane is not upgraded. |
| 14 | A restored database has forgotten its keys. | Fixed: [the journal's replay](agent-journal.md) restores them, and a store that lacks a step signs nothing. |
| 15 | A copy that was made with `TEMPLATE` takes sends. | Fixed by [the gate](send-gate.md). |
| 16 | Payments that a peer has pruned are skipped, or debited from nobody. | Cannot occur in a restore, which reads no peer's records. A [succession](succession.md) shows their sum in suspense. |
| 17 | A closed lane's claim is paid twice. | Fixed: its pay-out needs the peer's proof of non-delivery, or the peer is gone. |
| 18 | A database's block that no validator saw is lost. | Fixed by the journal. If that is lost too, the agent waits for a word, which the chain records. |
| 19 | Old data passes for current. | Fixed for every copy that a runbook makes. A rollback of every copy and every witness has the bytes of a crash, and stands in [trust.md](../../docs/concepts/trust.md). |
| 20 | A signed pay-out, or a signature that abandons blocks, never expires. | Fixed: every new order has a deadline, and no replica or sealer votes for one without. The other signature has no effect. |
| 21 | A reserved nonce pays again. | Cannot occur: no range of nonces begins. For the past, see below. |
| 22 | Under rules 1 a forged announcement of a restore lets a copied payment be credited twice. | Fixed: that announcement no longer frees any leaf. |
| 23 | Earlier releases recorded their restores only in part. | No order debits again, or reopens a claim. For the past, see below. |
| 24 | A store takes the loss of its oldest file for pruning. | Fixed by [its list of files](../bugs/lost-file-passed-for-pruning.md). |
| 25 | A damaged mirror's files are replaced by older ones. | Cannot occur: [copies are never mixed](failure-domains.md). |
| 26 | A base backup under a standby's name confirms a commit. | Fixed for a payment that is `sent`. A waiting send that a failover loses never left, and its repeat pays once. |
| 27 | Such a backup counts as the second copy. | Fixed: [only a standby with a replay position counts](second-copy.md). |
| 28 | A replica that keeps more than its peers loses it in a state sync. | Fixed: it keeps the earlier generation. |
| 29 | New disks are ready without what only one peer has. | The inbox archive is gone. For messages, a silent peer is asked until it answers. |
| 30 | A replica that was away has blocks without receipts. | Fixed: [every kept block gets its proof](../bugs/backup-without-receipts.md). |

Two later finds go with them. The order that started backups beside validators without logs is gone, so such backups found a new network. A backup of a history that an old restore abandoned is of an earlier era than the validators' headers, so the check refuses it, and no word counts.

## What an old restore can still do after the upgrade

The converter refuses a snapshot in which an open lane waits for a reconciliation, or has not passed every message that one concerns. We then read each deleted rule for a case that this leaves open, and found three.

| case | without the rule | what we did |
| --- | --- | --- |
| A restored ledger's `RepeatedRefusal` still waits in a lane to another restored one, which has lost the refund. | The sender is never refunded. | We kept the rule that makes it a claim. Refusing the upgrade would have meant reading every kind of outbox. Test: `a_repeated_refusal_from_before_the_upgrade_is_a_claim_only_if_its_refund_was_lost`. |
| A claim is made after the upgrade for a transfer from before the backup, or an old statement made one. The lost history may have paid it to a lost account. | It is paid while that account's debt shows the first pay-out. | The converter keeps how many messages the backup had sent, and such claims wait like the backup's own. Test: `a_claim_that_the_lost_history_may_have_paid_is_guarded_whenever_it_was_made`. |
| `488b43de` gave no message a stamp, and its announcement of a restore is still in a lane. | A new payment with a lost one's bytes and number is passed over. | The converter refuses such a ledger until each open lane has acknowledged the announcement. Test: `an_old_restore_is_converted_only_once_it_is_announced_and_its_lanes_are_delivered_again`. |

## What provably remains

It remains only on a ledger that an earlier release restored. In each case the facts were only in the lost blocks, so no state or peer has them.

- **What that restore paid twice, or debited from nobody, stays so.** `positions` shows the disputed sum, and `balance` a lost account's debt. No order can name those payments any more, so governors who can must do it before the upgrade.
- **A database's key that was lost then pays again** if an application repeats it.
- **A transaction in a lost block can take effect again** if its nonce happens to be among the 2⁴⁰ of the era that the restore began. Only releases before `2fe935e7` took such a nonce. It has the bytes of a new transaction.
- **An unseen transaction id is "too old to know"**, since a hash does not show its era. That is the true answer. A ledger that is restored today says "not final yet", which `an_old_backup_is_refused_and_a_cold_one_goes_on_by_its_operators_word` checks.

## What we meant to delete, and kept

| rule | why it stays |
| --- | --- |
| Executing `HoldFrom`, `SetHoldLimit` and `PayOutWithoutClaim`, and each release's limits | An old store or backup replays its blocks after its last snapshot. We first deleted the limits, and by reading four saved networks then no longer opened. No ledger admits those orders. |
| Debts, nonce ranges and account numbers of a restored ledger | They are its state. Dropping a debt would create money, and dropping a range would let lost transactions pay again. |
| The reserved nonces, on every ledger | A receipt does not say whether its ledger was restored, so readers take a message's era from the nonce. Such a nonce is now refused for good, where it used to wait for a restore. |
| The encodings of the withdrawn orders | Old blocks, events and proofs hold them. |

## What is not tested

A replica can still return with the history that an old restore abandoned, and the code that makes it drop that history stays. Its five tests began with the deleted order, and no saved store has such a history.
`nemesis/abandoned_branch.rs` has since played them after a fork's recovery.
A replica whose log has a vote to finalize in a restore that never made a block waits for good. It needs an empty data folder.
