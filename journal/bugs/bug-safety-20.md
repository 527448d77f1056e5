# An upgrade replayed old blocks under new rules (safety-20, safety-21, safety-22, safety-23, safety-25, safety-26, stall-20, governors-73)

**How it showed.** Testers of outcomes and of validators upgraded networks of `3dea7f5b`. A ledger did not start if, since its last snapshot, it had refused a payment over a cap or a call on a full lane,
drained a backlog, changed its committee during a pending recovery, or joined. A replica that had been down computed other headers than its peers (safety-23). The logs were converted
before the replay, so the earlier program could not start either. And a change of committee that was decided after attempt 0 no longer verified (safety-26).

**Cause.** Fixes changed the rules of execution, and nothing recorded from which block the new rules apply. Each replica applied them from whichever snapshot it had. A header has no root of the state, so
two replicas could differ for a long time before a header showed it.

**Fix.** No node opens an earlier release's data. `tidewater upgrade` checks all nodes of a host without changing them, and then converts them. The rules are in
[ledger.md](../../docs/reference/ledger.md#upgrades) and [agent.md](../../docs/operating/agent.md#upgrades). They name no rule of execution, so they cover later changes too. `postgres install` refuses a used schema until that check has passed.
A change of a later attempt verifies if the network file lists its proposal, which the command does for those that the ledgers have accepted. A tester found that a change which only the validators had was not listed (governors-73, `upgrade_amid_a_change.py`), so the command reads their records too. A list of epochs would have let retired keys choose a second successor unnamed.

**Tests.** `an_earlier_releases_busy_network_is_refused_and_left_as_it_was` and `an_earlier_releases_quiet_network_is_upgraded_and_its_laggard_agrees` run on data that `3dea7f5b` wrote.
There are also `no_block_up_to_an_earlier_releases_snapshot_is_served_for_execution`,
`a_change_of_a_later_attempt_verifies_only_if_it_is_listed_and_convicts_nobody`, the node's `nemesis/upgrades.rs`, and the scripts `upgrade_*`, which need the earlier program.

**Cost.** The whole network stops, after up to 40 minutes without payments. Every copy of the network file needs the list of changes, if there are any. A backup from before the upgrade
can be restored only if it passes the same check. Stores, snapshots, validators' logs and agents' records have new versions, and a replica's status has a new field.

**What was considered.** Keeping the old rules beside the new would have meant three versions of most of the host. Replaying only empty blocks would be simpler to argue, but a busy
ledger's snapshot never falls on its last payment, so every upgrade would need the full wait. For an agent, equal headers are not enough: a send that one release returns and the other
keeps in its queue is in no header, and would be both refunded and sent.
