# agent-3, postgres-12, postgres-4, known-3: a restored ledger decided again what its lost history had decided

This also closes the replay of orders and transactions after a restore, which was a part of known-23.

**How it showed.** After the runbook for a restore, a refused transfer was refunded a second time. A delivered one had expired, so it was refunded while its sender's row stayed `delivered`. A send that waited in the backup was paid twice.
Of 20,000 waiting sends, `adopt` called 13,293 forged, and 19,737 stayed `sent` for good. Independent reviews of the agent and of the PostgreSQL connector found these, and the project's own guide admitted the third.
By reading, a refunded transfer could also be credited, and anybody could submit the lost blocks' transactions and limit orders again.

**Cause.** A recovery changed the era and nothing else. The ledger went on from the backup as if the other ledgers had seen nothing since.

**Fix.** [protocol.md](../../docs/reference/protocol.md#after-a-restore) has the rules. A recovery that abandons blocks now stops both lanes to each other ledger, until the governors have signed that ledger's records with `recovery reconcile`.

- Every ledger keeps the last 65,536 refusals of each lane in its state, because a backup is older than any block. A message that is delivered again keeps its source's outcome. What cannot be repeated, or is no longer known, becomes a claim.
- The lost payments that the other ledger applied, under a valid certificate, are debited again. An agent first matches them with the sends from its backup, which then do not leave. It reports the rest to its connector, and PostgreSQL lists them.
- The lane goes on with the announcement `Restored`. Without it, a new payment that equalled the lost one with its number would be skipped, and debited twice.
- Limit orders and nonces move to a range of the new era. An earlier one gets "cannot tell".

**What was rejected.** The reports proposed a guard at the source, which would suspend a second refund. It cannot stop a refunded payment from being credited, which only the destination can.
Reading the outcomes from the source's blocks failed on paper: those are pruned after ten minutes, so nearly every message would have become a claim. Putting the era into the signed bytes of a transaction would have changed every client, and the ranges need no new layout.

The first version took an agent's blocks for complete, since it does not say which it has pruned. A waiting send would then have left twice. The first kept block now tells.

**Tests.** Five in `agent_limits/restores.rs`, three in `postgres_edges`, one of the owner's SQL, and three in the reference state's `restore.rs`. `restore_under_load.py` follows the runbook under load and faults, and requires the ledgers to add up to genesis.

**Cost.** A restore has one more step, and a pair of lanes waits for it, for as long as the other ledger does not answer. After a restore a reference ledger takes only the new era's nonces, so a client with nonces of its own must change them, and a
transaction that was signed before is never executed. Each lane's refusals take up to 590 KB of every snapshot. Speed was not measured.
The formats have a new submission (11), announcement (3), pause (5) and causes of claims. Snapshots have new fields at their ends, and old ones are read. `CommitRequest` has `recalled` and `lost`, `Take` has `made_before_ms`, and PostgreSQL has migration 14.

**What remains.**

- If the other ledger has pruned the blocks that applied a lost payment, nothing names its sender, who is not debited. The command says so, `positions` shows the sum, and a database's waiting sends are held `in_doubt`.
  A hold now [keeps those blocks](bug-governors-45.md). Without one, `a_lost_payment_is_debited_although_no_hold_has_kept_its_record` is expected to fail.
  No automatic fix is possible. The source has lost its record, so only the destination can have one. The source's users choose how many payments and senders there are, and its operators how old a backup is, so no bounded store of the
  destination holds them all. The governors can name such payments, in a statement for the reconciliation, or at any later time with `limits debit`: `an_order_debits_a_lost_payment_that_the_reconciliation_did_not_list`.
- A database forgets the keys of lost payments. A repeat before the recovery is matched, and one after it is a new payment, so the runbook hands the applications the list.
- More than 65,536 claims pause a lane until its governors have paid or dismissed some.
- If the other ledger is itself restored to a time before the lost payments, after they were debited again, they [become claims](bug-governors-50.md).
