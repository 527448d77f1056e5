# safety-11: two entries under one id made a recovery impossible

**How it showed.** An independent review of safety had a guilty quorum give one ledger the asset "one" and another the asset "two". The second then refused its own governors' recovery, and the adoption of the first's.
A payment in a founding asset stayed debited for ever.

**Cause.** A recovery had to keep every entry of its ledger's register, so no committee could serve both ledgers again.

**Fix.** A ledger's own recovery may replace any entry that was added since genesis, except that ledger's own. Nothing that its governors had opened stays open: the lane from a replaced ledger is paused and its light client
begins again, and the caps on a replaced asset become zero. An asset that accounts may hold under the earlier entry is retired on that ledger, so that it cannot leave under the new name.
The review proposed to replace only unused entries. That would have left the recovery impossible whenever governors had opened both rivals.
`recovery propose --entries-of` builds the plan's register from the ledgers' own, and `order` shows what is replaced. A running node takes the new entries with its new trust anchor. Adoptions and proofs are verified as before.

**What remains.** All of it needs a guilty quorum.
- Two running ledgers cannot keep one id, since each id has one lane. One must join again.
- Balances of a retired asset stay stored, but a reference ledger shows none, since the id now names another asset. The refund of a transfer that was in flight in it becomes a claim, for the governors to settle.
- If a false ledger acknowledged notices and they were pruned, its successor cannot be given them.
- A plan needs an entry for every id that any ledger has. If one ledger was filled with ledgers and another with assets, that can exceed the 64 KiB of a register. Dropping ids would shorten every header's lists, and was not built.

**Tests.** `a_recovery_mends_two_entries_under_one_id`, `a_recovery_that_replaces_a_ledgers_entry_closes_its_lane_and_trusts_only_the_new_keys`,
`a_replaced_asset_starts_closed_and_never_leaves_a_ledger_that_held_the_earlier_one`, and on real processes `the_runbook_mends_ledgers_that_were_given_different_entries`.

**Cost.** It changes execution. A lane's limits have a longer layout in a snapshot, which is written only if an asset is retired. A ledger's governors can now change, on their own ledger, the keys of one that joined.
They could already add a ledger of their own there.
