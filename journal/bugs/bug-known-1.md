# A backup older than the retention left the lanes into its ledger dead for good (known-1)

**How it showed.** 600 payments were delivered, their source pruned them, and their destination was restored and recovered. The payee had nothing, no later payment arrived, `adopt` warned of nothing, and `status` blamed the relayer.
The project's own documents admitted it, and an independent review of the agent reproduced it.

**Cause.** A source knew nothing of its destination's backups, and no order could move a cursor forward.

**Fix.** A destination's governors may announce a hold at their last backup, and the source keeps those messages up to a limit of its own, outside the backlog. If messages are gone all the same, `recovery adopt`, `health`, `lanes` and `status` give their numbers.
`limits skip` goes on without exactly those, and the ledger records them. The source gets a disclaimer, so it settles none of them as delivered again, and `status` says `skipped`. [limits.md](../../docs/operating/limits.md#backups) has the rules.

**What was rejected.** An order with a bare head could put the cursor off the true lane, and moving it back within an era is evidence against the ledger itself. So the order holds the source's signed header and a proof.
Counting a hold's bytes only while it lasts would let a captured destination reset the count by releasing and renewing it, so they are always counted.

**Tests.** With agents, `a_ledger_whose_backup_is_older_than_its_sources_retention_gets_its_lane_back`, which now orders a hold, and `messages_of_which_no_copy_is_left_are_named_and_only_an_order_goes_on_without_them`.
With reference ledgers, `a_restored_ledger_gets_what_was_held_for_it_and_skips_only_what_is_gone`. The rules are in `trusted_host/restored.rs`.

**What no fix can do.** Without a hold, or beyond its limit, a source's disk is finite and the bytes are nowhere. Their senders stay debited.
If the source's operators have records of their own, `limits credit` makes claims of the skipped payments that they name. `payments_that_no_hold_has_kept_are_credited_again_without_a_statement` is marked as expected to fail.

**Cost.** Three new limit orders and one new announcement. A destination can make each source keep 8 GiB more, unless that sets a lower limit. There is no hold until governors order one, because only they know when a backup is safe.
