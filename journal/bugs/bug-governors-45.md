# governors-45, governors-46, governors-47, governors-48: a restore still created money

A tester found these by following the runbook of [the first fix](bug-agent-3.md) under load, from a backup older than the retention. That fix's own tests had shown governors-45 and its journal admitted governors-48.

| entry | how it showed, and why | fix | test |
| --- | --- | --- | --- |
| governors-45 | Payers kept 21,704.59 EUR that the other ledger had credited. Only its blocks name the senders, and it had pruned them in spite of a hold. | A hold also keeps the source's blocks since the backup, on a replica and at an agent, and a new disk fetches them. Where there was no hold, `reconcile --statement` takes the payments that the other ledger's operators name. | `runbook_restore.py` for both kinds, `a_hold_keeps_the_record_of_lost_payments_beyond_the_retention`, `a_statement_names_…`, `held_blocks_outlast_the_retention_…` |
| governors-46 | A dismissed `lost_refund` claim left `positions` disputed, because its value stayed in suspense. A refusal that the order listed became a claim too. | Dismissing a claim that was in doubt takes it out of the totals. A listed refusal makes no claim. | `a_listed_refund_is_no_claim_…` |
| governors-47 | An account that was opened after the backup got all that it had received, and nothing that it had spent was debited. | Its debt is kept, and taken from the pay-outs of its claims. | `a_lost_account_has_no_successor_…` |
| governors-48 | The next customer got a lost account's number, and with it that account's payments. | A number includes the era of the last restore. | The same |

**What was rejected.** Sums by sender in the other ledger's state would be smaller than blocks. But they carry no certificate, so a captured ledger could have any account debited.
Recording a debit for each held lost refund would let a captured ledger lower its own position.

**Cost.** A source under a hold keeps up to the hold's limit in blocks, besides as much in messages, and `reconcile` reads them all.
Accounts that are opened after a restore have numbers of eleven digits or more. Snapshots have three new fields, and no signed bytes changed. Speed was not measured.

**What remains.** [open-bugs.md](open-bugs.md) has the payments that no hold has kept. No command shows an account's debt.
Paying out a `lost_refund` claim, or resolving a send in doubt as credited, leaves `positions` disputed by its amount.
