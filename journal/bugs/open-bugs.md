# Every known bug, and its state

This table accounts for each bug that was known at `42474383`, and each that a check has found since. Of its 223 rows, 82 are fixed, 51 open, 86 not reached and 4 impossible. The README's [known issues](../../README.md#known-issues) say what the open and unreached ones cost a user.

| state | means |
| --- | --- |
| fixed | The entry has the fix. The test is in the project, unless it says "none". |
| open | A fix was tried, it is mended only in part, or a test is marked as expected to fail. "None" means that no test shows what is left. |
| not reached | It is open too, but no fix has been tried since `42474383`, and no test shows it. |
| impossible | No program can prevent it, for the reason given. |

K1 to K119 were known before that commit was checked. The other ids name the check that found them: `faults`, `upgrade`, `record` from 4 on, `fix-a`, `fix-b` and `late` are [the later checks](../README.md#the-checks-since-42474383), and the rest are of `42474383`.
**Older entries use some of the same ids for other bugs,** so follow the link and not a file's name. Scripts are under `testing/regressions`. A test marked † runs no node.

| id | what happens | state | entry, or attempt | test |
| --- | --- | --- | --- | --- |
| clients-1, user-5 | After a restart, an archive posts 12.50 CHF as `1250`. | fixed | [Entry](a-restart-forgot-assets-and-revisions.md) | `archive/restart.py` |
| clients-2, user-1, outside-4 | Behind a proxy, a CSV that was cut short looks whole. | **open** | [Mended](cut-download-looked-whole.md), but for a large file across a later hop of HTTP/1.0. | `answers/cut_download.py`; none for the rest |
| clients-3, ops-7 | A restarted archive answers a retired key. | fixed | [Entry](a-restart-forgot-assets-and-revisions.md) | `archive/restart.py` |
| clients-4, user-2, outside-5 | Behind a proxy or a cache, anybody reads a private ledger. | fixed | [Entry](private-ledger-behind-a-proxy.md) | `answers/private_behind_a_proxy.py` |
| clients-5, clients-8 | After a change of keys, Python calls true proofs false, and `follow` ends. | fixed | [Entry](python-called-true-proofs-false-after-new-keys.md) | `answers/python_after_new_keys.py` |
| clients-6, clients-9, clients-10, clients-12 | An early kill, a power cut or a failed sync stops an archive, or loses its rows or an index. | fixed | [Entry](archive-lost-in-a-power-cut.md) | `archive/power_cuts.py` |
| clients-7, record-4 | A chain's numbered account has an empty, complete statement. | fixed | [Entry](mistyped-filter-gave-the-whole-ledger.md) | `answers/misread_filters.py` |
| clients-11 | A closed lane's payment stays `pending`. | fixed | [Entry](a-closed-lanes-payment-stayed-pending.md) | `archive/lost_destination.py` |
| core-1 | A send to a gone ledger is debited, and keeps its source from starting. | **open** | [Mended](a-send-to-a-gone-ledger-stops-its-source.md), but for the sends of a contract, a database or a chain. | `governors/send_to_a_gone_ledger.py`; none for the rest |
| core-2 | A gone ledger that did not leave waits for removed validators. | **open** | [Entry](a-dead-ledger-waits-for-removed-validators.md). A fix was drafted, and never compiled. | expected to fail: `governors/dead_ledger_returns.py` |
| core-3 | One lowered share of disk deadlocks two lanes. | **open** | [Entry](a-lowered-share-deadlocks-two-lanes.md). Both fixes need a switch of rules. | expected to fail: `governors/lowered_share.py` |
| core-4 | `limits pay-out` calls a refused transfer credited. | **open** | [The answer is mended](a-refused-transfer-was-called-credited.md). The claim still waits until the peer is gone. | `succession/pruned_refund.py`; none for the rest |
| db-1 | A login pays from another's account. | fixed | [Entry](a-login-paid-from-anothers-account.md) | `edges/permissions.rs` |
| db-2 | After a partition, dead sessions lock the agent out. | fixed | [Entry](dead-sessions-locked-the-agent-out.md) | `the_server_gives_up_a_silent_agent_as_soon_as_the_agent_would_even_after_a_reset_all` |
| db-3, outside-7, outside-8, K30 | One id is given to two sends: at the gate, in a logical copy, after a backend's crash, or after two restores. | fixed | [Entry](one-id-for-two-payments.md) | `crates/ledgers/send-cases.txt` |
| db-4 | After an outage, two agents back off for half a minute or more. | **open** | [Mended](agents-backed-off-past-an-outage.md), unless both agents could sign and each check takes over 4 s. | `the_backoff_grows_for_a_slow_start_and_not_during_an_outage_of_the_validators`; none for the rest |
| explorer-1, user-6, user-9 | A mistyped filter gives the whole ledger, or an empty statement. Python blames a proxy for a long query. | fixed | [Entry](mistyped-filter-gave-the-whole-ledger.md) | `answers/misread_filters.py` |
| explorer-2, explorer-4, explorer-5, user-8 | The explorer's search misses a reference, finds an invented one, or hides a silent archive. | fixed | [Entry](explorer-denied-payments-and-showed-old-figures.md) | `browse_statements.py` |
| explorer-3 | Its form pays twice after a change of tab. | fixed | [Entry](explorer-denied-payments-and-showed-old-figures.md) | `browse_statements.py` |
| explorer-6, explorer-7, explorer-9, explorer-10 | It shows old figures and rows, omits a refund, and hides an amount off the screen. | fixed | [Entry](explorer-denied-payments-and-showed-old-figures.md) | `browse_statements.py` |
| explorer-8 | A lane's rate reaches back across an outage. | fixed | [Entry](explorer-denied-payments-and-showed-old-figures.md) | `answers/silent_destination.py` |
| limits-1 | A distant replica of a large ledger never catches up. | fixed | [Entry](a-state-sync-outlasts-its-snapshot.md). Its case was played again only at 68 MB. | `leases.rs`. The node's test also passes without the fix |
| limits-2 | A restarted archive reads ten times more slowly. | **open** | [The filters are gone](../decisions/archive-store.md), but its script was not run again on 20 or more cores. | none |
| ops-1 | Moving a stopped network ends its databases. | fixed | [Entry](a-move-ended-every-database.md). See fix-b-3. | `moves/whole_network.py` |
| ops-2 | A second succession pays twice. | fixed | [Entry](a-second-succession-paid-twice.md) | `succession/one_after_another.py` |
| ops-3 | A successor lacks an asset that joined after the backup. | fixed | [Entry](a-successor-dropped-a-later-asset.md) | `succession/later_asset.py` |
| ops-4 | One damaged bit voids a journal's later steps. | fixed | [Entry](damage-in-the-journal-went-unnoticed.md) | `replays/damaged_journal.py` |
| ops-5 | A move after a power cut ends a ledger. | fixed | [Entry](a-move-after-a-power-cut-ended-a-ledger.md) | `moves/whole_network.py` |
| ops-6 | A successor without its opening file starts at 0. | fixed | [Entry](a-successor-opened-without-its-balances.md). See fix-b-9. | `succession/missing_opening.py` |
| ops-8 | A refund during a restore goes to suspense. | fixed | [Entry](a-refund-during-a-restore-went-to-suspense.md) | `replays/refund_for_a_lost_account.py` |
| ops-9 | A listener misses a credit after a replay. | **open** | [Entry](a-listener-missed-a-replayed-credit.md). No fix was tried. | expected to fail: `replays/listener_and_an_unposted_credit.py` |
| ops-10 | After a succession, `backup` fails or calls nothing verified. | fixed | [Entry](no-backup-after-a-succession.md) | `succession/one_after_another.py` |
| ops-11 | `restore` says "has lost nothing" of a retired mirror. | **open** | [`restore` now says that it cannot tell](restore-trusted-a-mirror-that-was-given-up.md). The replica still signs from that mirror. | `copies/given_up_mirror.py`; expected to fail: `a_replica_does_not_sign_from_a_mirror_that_was_given_up` |
| ops-12 | A replay fails until the restored server has a standby. | fixed | [The runbook](../../docs/operating/restore-a-database.md) now begins with the standby. It was not run as typed. | none |
| outside-1 | After damage, a complete statement lacks payments. | fixed | [Entry](archive-damage-hid-payments.md). See fix-a-7. | `archive/damage.py` |
| outside-2 | A restored SQLite example spends a value twice. | fixed | [Entry](a-restored-sqlite-example-spent-twice.md) | `tests/test_cases.py` |
| outside-3 | After a replay, a repeat is "a different send". | fixed | [Entry](a-replay-respelled-an-address.md) | `crates/ledgers/send-cases.txt` |
| outside-6, outside-15 | A common reader of the stream loses receipts, or ends at a 503. | fixed | [Entry](standard-reader-lost-receipts.md) | `answers/event_source.py` |
| outside-9 | Credits cannot be spent on a cloned server. | fixed | [Entry](credits-were-unspendable-on-a-clone.md) | `sends/cloned_server.py` |
| outside-10, outside-11, outside-14 | A list of hosts leads to another server, ends the agent, or hangs. | fixed | [Entry](a-list-of-hosts-went-wrong.md) | `sends/hosts.py` |
| outside-12 | A wrong bloom stops a sealer. | fixed | [Entry](a-wrong-bloom-stops-a-sealer.md) | `a_sealer_reads_a_block_whose_bloom_lacks_its_logs` |
| outside-13 | Eight stalled downloads keep out all others. | fixed | [Entry](cut-download-looked-whole.md) | `http/download.rs` |
| outside-16 | Outgoing requests have no `User-Agent`. | **open** | Webhooks have one. [Requests to a chain](requests-to-a-chain-have-no-user-agent.md) do not. | `archive/long_reference.py`; none for the rest |
| outside-17 | A spreadsheet turns "March 2027" into a date. | **not reached** | [Entry](a-reference-becomes-a-date.md) | none |
| outside-18, user-3 | A webhook ignores `Retry-After`, and a long reference stops it for good. | fixed | [Entry](a-long-reference-stopped-a-webhook.md) | `archive/long_reference.py` |
| panic-1 | A planted bug's panic is printed like a failure. | fixed | [Entry](a-planted-panic-looked-like-a-failure.md) | none |
| panic-2 | A test passes although a node has panicked. | fixed | [Entry](a-test-passed-although-a-node-had-panicked.md) | `harness/planted_panic.py` |
| panic-3, K50 | A local chain that is stopped under load comes back broken. | fixed | [Entry](a-local-chain-was-saved-in-mid-block.md) | `evm/stops_of_a_local_chain.py` |
| record-1 | A ledger's outage leaves a gap in its archive for good. | fixed | [Entry](an-outage-left-a-gap-for-good.md) | `archive/recovered_sends.py` |
| record-2 | An unlisted key's `status` is answered during an outage. | fixed | [Entry](stranger-was-answered-during-an-outage.md) | `answers/silent_destination.py` |
| record-3, K21 | A cursor skips rows after an old copy of its archive. | fixed | [Decision](../decisions/statements.md) | `archive/old_copy.py` |
| none | An archive reads no outcome for 30 s after a change, or stores a message without its committee. `proof --from-source` asks no archive. | fixed | [Entry](an-outage-left-a-gap-for-good.md) | `archive/recovered_sends.py`, for the last only |
| review-1 | A lane's list gives another message's outcome after an adoption. | fixed | [Entry](a-stream-skipped-a-reopened-number.md) has its sibling. | `a_receipt_is_not_judged_by_the_head_that_an_adoption_in_its_own_block_left` |
| review-2, K67 | An agent interrupts a replay. | fixed | [Entry](an-agent-interrupted-a-replay.md) | `replays/agent_starts_with_the_replay.py` |
| review-3 | An agent gives itself its operator's word. | fixed | [Entry](an-agent-gave-itself-the-word.md) | `database/empty_last_signed.py` |
| scale-1 | Among many ledgers, a database's lane carries little. | fixed | [Entry](idle-lanes-kept-their-shares.md) | `sends/busy_lane.py` |
| scale-2 | `health` misses sends that queue in a database. | fixed | [Entry](health-missed-sends-that-queued.md). See fix-b-2. | `sends/queued_sends.py` |
| scale-3 | The harness cannot play or judge a real loss of power. | **not reached** | [Entry](the-harness-cannot-judge-a-loss-of-power.md) | none |
| user-4 | No command says that an archive has stopped. | fixed | [Entry](health-knew-no-archive.md) | `archive/health.py` |
| user-7 | Text addresses are shown in hex, and an account `0x…` has an empty statement. | fixed | [Entry](a-databases-account-0x-had-an-empty-statement.md) | `archive/text_addresses.py` |
| faults-1, upgrade-8 | A standby agent of `42474383` cannot take over from a new one. | **open** | [Entry](an-old-standby-cannot-take-over.md). The changelog has the step. | none |
| faults-2, upgrade-1 | Schema 22 was changed in place, which stopped a database at its upgrade, or returned valid payments. | fixed | [Entry](a-released-migration-was-edited.md) | `an_upgraded_schema_has_the_functions_views_and_columns_of_a_new_one` |
| faults-3 | A wrong clock makes `health` pass for a halted chain. | fixed | [Entry](a-wrong-clock-passes-for-slow-finality.md) | `a_sealers_fast_clock_does_not_hide_a_halted_chain` |
| faults-4 | A chain with a slow clock takes nothing from a busy source. | fixed | [Entry](a-slow-chain-takes-nothing-from-a-busy-source.md) | `a_chain_with_a_slow_clock_is_named_and_still_paid_by_a_busy_source` |
| faults-5 | A lane that a chain's owner has stopped is shown nowhere. | fixed | [Entry](a-stopped-lane-is-shown-nowhere.md). `limits` still omits it. | `health_and_status_show_a_lane_that_a_chains_owner_has_stopped` |
| upgrade-2 | The upgrade makes every archive "damaged". | fixed | [Entry](archive-lost-in-a-power-cut.md) has the conversion. | `archive/first_format.py` |
| upgrade-3, fix-a-2, fix-a-6 | No statement works between releases, and saved cursors are refused. | fixed | [Entry](an-upgrade-voided-cursors-and-statements.md) | `a_search_and_its_result_keep_the_encodings_of_42474383` |
| upgrade-4, record-5 | A pay-out's row in `tidewater.received` has a payment's id. | fixed | [Entry](a-pay-out-had-a-payments-id.md) | `a_pay_out_is_not_shown_under_the_id_of_a_message` |
| record-5 | A pay-out has no row in a statement, and no event. | **open** | [Entry](a-pay-out-reaches-no-statement.md). No fix was tried. | expected to fail: `archive/pay_out.py` |
| upgrade-5 | A local server with a self-signed certificate is refused. | **not reached** | [Entry](a-local-server-with-ssl-is-refused.md) | none |
| upgrade-6 | A failed sync voids a journal's later steps. | fixed | [Entry](a-failed-sync-voided-a-step-of-the-journal.md) | `replays/failed_sync_of_the_journal.py` |
| upgrade-7 | After a journal is lost, nothing asks for a new backup. | fixed | [Entry](a-lost-journal-was-no-gap.md). See fix-b-8. | `a_journal_that_began_late_has_a_gap_until_the_owner_names_a_backup` |
| upgrade-9 | A standby agent that missed a change of keys calls the store damaged. | **open** | [Mended](a-standby-that-missed-a-revision.md), but for `replay` on that machine. | `revisions/standby_that_missed_it.py`; none for the rest |
| record-6 | A recovery changes the id of every earlier row. | fixed | [Entry](a-recovery-renamed-earlier-rows.md) | `archive/stable_ids.py` |
| record-7 | Python says "not yet" of an applied payment when its gateway hangs. | fixed | [Entry](python-said-not-yet-for-a-silent-gateway.md) | `test_not_yet_does_not_outlast_a_gateway_that_has_fallen_silent` |
| fix-a-1 | A webhook with `account = "frankfurt/2"` drops every credit. | fixed | [Entry](mistyped-filter-gave-the-whole-ledger.md) | `answers/misread_filters.py` |
| fix-a-3, fix-a-4 | An archive does not start on a full disk, and its repair fills one. | fixed | [Entry](an-archives-repair-needed-room.md) | `archive/full_disk.py` |
| fix-a-5 | Large downloads cut each other off. | fixed | [Entry](cut-download-looked-whole.md) | `http/download.rs` |
| fix-a-7 | The conversion of a damaged archive keeps its loss, unannounced. | **open** | [Entry](a-conversion-keeps-old-damage.md). Two fixes were rejected on paper. | none |
| fix-a-8 | An idle ledger's archive grows in memory. | fixed | [Decision](../decisions/archive-store.md) | `unsynced_changes_alone_are_flushed_out_of_memory_and_reach_the_log_first` |
| fix-b-1 | An owner cannot close an account that keeps sending. | **open** | [Mended](an-owner-could-not-close-a-busy-account.md), but for a `delete` of the account. | `new_sends_cannot_keep_the_owner_from_closing_an_account`; none for the rest |
| fix-b-2 | After an agent's restart, `health` misses a late lane. | fixed | [Entry](health-missed-sends-that-queued.md) | `sends/queued_sends.py` |
| fix-b-3 | A move beside a dead ledger ends every database. | fixed | [Entry](a-move-ended-every-database.md) | `moves/beside_a_dead_ledger.py` |
| fix-b-4 | A replay as root locks the agent out. | fixed | [Entry](three-edges-of-the-journal.md) | `a_replay_leaves_no_lock_file_of_its_own_user` |
| fix-b-5 | An `@` in a URL's query leads to another server, and shows the password. | fixed | [Entry](a-list-of-hosts-went-wrong.md) | `connection_string.rs` |
| fix-b-6 | The page on upgrades lacked the step for schema 23. | fixed | [The page](../../docs/operating/upgrade.md#one-node-at-a-time) has it. | none |
| fix-b-7 | A replay past a damaged step can miscount spare shares. | fixed | [Entry](three-edges-of-the-journal.md) | `a_step_whose_lanes_were_named_by_a_damaged_one_still_allows_its_sends` |
| fix-b-8 | Segments that are deleted under a running agent look pruned. | fixed | [Entry](three-edges-of-the-journal.md) | `journal/tests.rs` |
| fix-b-9 | A successor that `42474383` made still opens at 0 without its file. | **not reached** | [Entry](an-earlier-successor-has-no-digest.md) | none |
| none | A payment whose refund is in a gap is listed as not refunded, and a new webhook is told of filled gaps. | fixed | [Entry](a-refund-in-a-gap-looked-unpaid.md) | `archive/refund_in_a_gap.py` |
| none | `account=lodnon/1`, with a mistyped ledger, gives an empty, complete statement. | **open** | [Refused](mistyped-filter-gave-the-whole-ledger.md) on a founding reference ledger. [Elsewhere](a-mistyped-ledger-has-an-empty-statement.md) it may be an address. | `answers/misread_filters.py`; none for the rest |
| K1, K32 | Payments skip the owner's check in `debit`, and a trigger sees a wrong total. | fixed | [Entry](payments-skipped-the-owners-check.md) | `edges/debits.rs` |
| K2 | No event withdraws a credit that a fork has abandoned. | **open** | [Mended](../decisions/an-archive-and-a-fork.md), unless the archive has lost its data or the height is pruned. | `archive/fork_of_outcomes.py`; none for the rest |
| K3 | `agent journal` names a step that a standby's backup lacks. | fixed | [Entry](pruning-advice-for-a-standbys-backup.md) | none |
| K4 | A failover loses a confirmed, waiting send if a base backup had the standby's name. | **open** | [Entry](bug-yclient-6.md). `remote_apply` mended it in a trial, and is not the default. | none |
| K5 | A lagging standby and another agent lose signed steps. | **not reached** | [Decision](../decisions/failover-or-restore.md). To try: sync each step to the standby agent before signing. | none |
| K6 | A database that loses its store and its active agent's disk ends. | **not reached** | [Decision](../decisions/agent-journal.md). The standby's journal lacks the newest step. | none |
| K7 | A succession sends pruned payments to suspense as one sum. | **not reached** | [Decision](../decisions/succession.md). To try: read the archives. | none |
| K8 | A succession takes a copy of another branch where the peer has pruned. | **not reached** | [Entry](a-succession-trusted-a-copy-of-another-history.md) | none |
| K9 | A successor forgets contracts, notices and keys, and a chain has none. | **not reached** | [Decision](../decisions/one-history.md) | none |
| K10 | A replay credits a new account that took a lost one's number. | **open** | [Three fixes were weighed](a-replay-credits-a-reused-account.md), and none was built. | none |
| K11 | A server from a snapshot of its memory takes sends. | **not reached** | [Decision](../decisions/send-gate.md) | none |
| K12 | A false `vouch` loses blocks, and an ended ledger's last receipt can be false. | **not reached** | [Entry](a-word-was-taken-before-the-next-checkpoint.md). Clients get receipts before any witness has the block. | none |
| K13 | `restore` without the right to write the key's folder may replace a current store. | **not reached** | [Review](../reviews/review-replays-and-successions.md) | none |
| K14 | `ledger succeed` with only copies asks no running node. | **not reached** | [Review](../reviews/review-replays-and-successions.md) | none |
| K15 | A hidden outcome ends as `unknown`, and keeps its debit. | **not reached** | [Entry](bug-send-without-an-outcome.md) | none |
| K16 | An archive's long outage leaves a gap for good. | **open** | [Mended](an-outage-left-a-gap-for-good.md) wherever another copy has the records. | `archive/recovered_credits.py`; none for the rest |
| K17 | A complete statement lacks an account's other spellings. | fixed | [Entry](an-accounts-other-address.md) | `archive/addresses.py` |
| K18 | Pruned sends are listed on a later day, with no gap. | fixed | [Decision](../decisions/archive.md) | `archive/pruned_days.py` |
| K19 | A statement calls an unposted credit delivered, and lacks a waiting send. | **open** | [The credit is mended](an-unposted-credit-was-called-delivered.md). The send had no attempt. | `archive/unposted.py`; none for the rest |
| K20 | A stream skips a number that one block applied and reopened. | fixed | [Entry](a-stream-skipped-a-reopened-number.md) | `http/receipt_pages.rs` |
| K22 | An archive misses a fork that changes only outcomes. | **open** | [Mended](../decisions/an-archive-and-a-fork.md), unless that height was pruned while it was away. | `archive/fork_of_outcomes.py`; none for the rest |
| K23 | Both branches of a fork give out one id. | **not reached** | [Entry](an-abandoned-payments-id-names-a-later-one.md). To try: give every id a digest. | none |
| K24 | A proof lacks an outcome that its destination has given. | **open** | [Mended](proof-lacked-a-known-outcome.md) wherever a ledger that answers knows it. | `answers/silent_destination.py`; none for the rest |
| K25 | After a forgery, a lane's later rows stay `pending`. | fixed | [Review](../reviews/review-archive-and-statements.md) | `displaced.rs` |
| K26 | Python takes a receipt that its own block has reopened. | **open** | [Mended](python-took-a-receipt-that-its-own-block-reopened.md) under rules 2. | `test_adoptions.py`; none for rules 1 |
| K27 | A lying gateway withholds a chain's adoption. | **not reached** | [Entry](bug-replaced-receipt.md). To try: a fresh, signed answer from the sealers. | none |
| K28 | Beside a silent source, `status` calls a forgery applied. | **not reached** | [Entry](bug-unconfirmed-by-source.md) | none |
| K29 | After a restart, a payment takes effect after its deadline. | **open** | [A fix was undone](a-payment-is-dated-before-an-outage.md), since it stopped ledgers. | expected to fail: `no_payment_is_dated_before_an_outage_by_a_leader_that_has_yet_to_hear_the_validators` |
| late-1 | A recovery that is ordered in a block dated before an outage skips its delay. | **not reached** | [K29's cause](a-payment-is-dated-before-an-outage.md). | none |
| late-2 | `health` passes for a halted chain whose clock is fast. | **not reached** | [Entry](a-fast-chains-halt-goes-unnoticed.md). | none |
| late-3 | By reading, one example account that changes hands fails a whole set, and an unconfined login can take that account's advisory lock. | **not reached** | It came with the fix of fix-b-1. | none |
| K31 | Two banks list one payment on different days. | **open** | [A common cut-off](../decisions/cut-off.md) was built, and is not shipped. | none |
| K33 | `recovery examine` omits a forgery that only one replica has. | **not reached** | [Entry](bug-examine-before-a-gap.md) | none |
| K34 | An `integer` column for steps overflows after earlier restores. | **not reached** | [Entry](bug-ufix-5.md) | none |
| K35 | `lanes` shows too low a rate among 128 ledgers, and a time left without a quorum. | **not reached** | [Measurement](../measurements/wide-and-drains.md), [Decision](../decisions/time-left.md) | none |
| K36 | `health` misjudges slow links and a standby's gap, and `upgrade` a migrated schema. | **not reached** | [Entry](bug-stall-43.md), [Review](../reviews/one-history-from-outside.md) | none |
| K37 | A listed key pins more memory than it is charged for. | **open** | [Entry](bug-known-19-net.md). No new attempt. To try: serve with `h2` directly. | expected to fail: `a_listed_key_is_charged_for_the_buffers_that_it_pins` † |
| K38 | 512 silent connections keep a listed key out. | **not reached** | [Entry](bug-unread-hint.md). To try: `TCP_DEFER_ACCEPT`. | none |
| K39 | A replayed hint keeps a listed key out. | **not reached** | [Entry](bug-known-19-net.md). The hint has no counter. | none |
| K40 | A gateway's reads are bounded by count and address, and not by bytes. | **not reached** | [Entry](bug-known-17.md) | none |
| K41 | Any login can block its database's server. | **not reached** | [The guide](../../docs/building/postgres.md#what-an-application-cannot-hold-up) | none |
| K42 | An archive with retired keys can forge a pruned outcome. | **not reached** | [Decision](../decisions/archive.md) | none |
| K43 | A private network shows its accounts and its lanes' traffic. | **not reached** | [The guide](../../docs/operating/privacy.md#limits) | none |
| K44 | One token shows a whole ledger, and peers and relayers see some payments. | **not reached** | [The guide](../../docs/operating/privacy.md#limits) | none |
| K45 | A departed validator erases its key too late or too early. | **not reached** | [Entry](bug-stall-50.md), [Entry](bug-ucore-3.md) | none |
| K46 | Under rules 1, a false certificate after a recovery names nobody. | **open** | [Entry](bug-safety-8.md). No new attempt. To try: start the client where the source began. | expected to fail: `under_rules_1_a_lane_that_a_recovery_began_takes_no_certificate_for_an_earlier_epochs_height` † |
| K47 | A false certificate goes unnoticed after pruning. | **not reached** | [Entry](bug-known-25.md) | none |
| K48 | A chain's owner alone can do anything after a day. | **not reached** | [The design](../../docs/concepts/evm.md#what-is-weaker-than-on-other-ledgers) | none |
| K49 | Governors can call lost blocks a thief's, and a signed revision never expires. | **not reached** | [Decision](../decisions/one-history.md) | none |
| K51 | A restored archive once did not catch up. | **open** | Not reproduced. [Gaps are now filled](../decisions/filling-an-archives-gaps.md), and [two stalls mended](../reviews/review-gateway-layers-and-stalls.md#the-archive-that-stood-still). | none |
| K52 | A lane once stood after a recovery and a change of keys. | **open** | [Entry](bug-lane-stood-once.md). 28 tries did not repeat it. | none |
| K53 | A lane stands after all clocks were ahead. | **not reached** | Block time never falls. | none |
| K54 | 10,000 unposted entries hold a lane. | **not reached** | [Decision](../decisions/unposted-entries.md) | none |
| K55 | A login pauses a lane with 65,536 suspended refunds. | **not reached** |  | none |
| K56 | One slow message holds up a database's other lanes. | **open** | [Two fixes were rejected on paper](bug-postgres-7.md). To try for [returns](bug-database-56.md): a limit in each step's input. | none |
| K57 | Payments on a full lane hold up an account's others. | **open** | [Decision](../decisions/full-lanes.md). No new attempt. | expected to fail: `an_account_pays_a_healthy_ledger_between_its_payments_on_a_full_lane` † |
| K58 | A very large transaction waits while contention lasts. | **open** | [Entry](bug-known-19-ledger.md). No new attempt. | expected to fail: `a_transaction_above_a_minute_of_its_share_is_admitted_in_the_end` † |
| K59 | A recovery that overtakes a revision of governors is void. | **open** | No new attempt. | expected to fail: `a_recovery_that_overtakes_a_revision_of_governors_stays_valid` † |
| K60 | A backup from before a change of keys restores no other replica. | **open** | No new attempt. Its certificate needs a retired key. | expected to fail: `one_peer_with_a_backup_from_before_a_revision_restores_the_others` † |
| K61 | A starting ledger can wait for every other. | **not reached** | [Decision](../decisions/operators-word.md) | none |
| K62 | A ledger with a wiped replica waits while another is down. | **not reached** | [Entry](bug-diverged-replica.md) | none |
| K63 | A validator with a log from over a week ago does not vote. | **not reached** | The proofs that it needs are pruned. | none |
| K64 | A ledger that has left waits once two thirds of its validators are replaced. | **not reached** | [Entry](bug-tcore-8.md) | none; a test asserts the wait |
| K65 | A read-only folder of keys passes `upgrade --check`. | fixed | [Entry](read-only-keys-passed-the-upgrade.md) | `upgrade/read_only_keys.py` |
| K66 | After an agent's key is lost, an older backup's replay fails. | **not reached** | [Review](../reviews/review-replays-and-successions.md). The runbook now has a step, which nobody has tried. | none |
| K68 | A Rust `Session` waits for ever for a pruned message. | **not reached** | [Entry](bug-api-7.md) | none |
| K69 | A replica that restarts on very slow links does not vote. | **not reached** | [Entry](bug-stall-43.md) | none |
| K70 | A forgery holds up a chain's reverse lane, and a large change of committee cannot reach it. | **not reached** | A note must fit one transaction. | none |
| K71 | Without its founders, a network is not found from `network.toml` alone. | **not reached** | [Entry](bug-core-4.md) | none |
| K72 | A newcomer that is down blocks `propose --gone`. | **not reached** | Seen once, at `2fe935e7`. | none |
| K73 | A succession prints hundreds of orders. | **not reached** | [Review](../reviews/one-history-from-outside.md) | none |
| K74 | An earlier release's restore bars claims, or a succession. | **not reached** | [Decision](../decisions/deleting-lossy-restores.md) | none |
| K75 | An earlier release's restore leaves a replica waiting, or a backup unusable. | **not reached** | [Decision](../decisions/upgrade-after-the-deletion.md) | none |
| K76 | A killed anvil loses its blocks, and no real node was tried. | **not reached** | [Decision](../decisions/sending-to-a-chain.md) | none |
| K77 | The backlog of 12 million takes over ten seconds. | **open** | [Fewer passes](../decisions/fewer-passes.md) were not enough. | none; `outage.toml` shows it |
| K78 | Six databases fall behind at the full rate. | **open** | [The watermark beside the step](../decisions/watermark-beside-the-step.md) gave [no gain](../measurements/after-the-spare-shares.md), and the fixes since cost the databases 8% more processor time. | none; `postgres.toml` shows it |
| K79 | One database's bulk sends are slower than at `2fe935e7`. | **open** | [The same attempt](../measurements/after-the-spare-shares.md). | none; `postgres-bulk.toml` shows it |
| K80 | `banks.toml` misses its limits. | **open** | scale-1 was [one cause](../measurements/what-limits-banks.md). It was not played after that fix. | none; `banks.toml` shows it |
| K81 | A storm of polls delays payments. | **open** | [Threads for lookups](../decisions/lookups-on-their-own-threads.md) were not enough. | none; `http-storm.toml` shows it |
| K82 | Delivery is late under faults at full load, and after every process is killed. | **not reached** | [Review](../reviews/check-at-full-size.md) | none |
| K83 | Streams are late after every process is killed. | **open** | [A search](../reviews/review-gateway-layers-and-stalls.md#the-late-streams) found no cause. | none |
| K84 | The check at full size did not carry its rate. | **not reached** | [Review](../reviews/check-at-full-size.md) | none |
| K85 | A gateway answered after 40 s, where 35 are promised. | **not reached** | [Review](../reviews/runbook-check.md) | none |
| K86 | A failover delays other lanes. | **not reached** | [Measurement](../measurements/after-the-feeds.md). scale-1 may have been a cause. | none |
| K87 | A silent connection to a chain's node delays a payment. | **not reached** | [Decision](../decisions/sending-to-a-chain.md) | none |
| K88 | Hostile users fill a lane's window, budget or cap. | **open** | [Entry](bug-users-8.md). No new attempt. | expected to fail: `a_user_who_holds_a_whole_cap_leaves_room_for_a_payment` † |
| K89 | Only listed relayers deliver under a flood, or for a private ledger. | **not reached** | [Entry](bug-stall-9.md) | none |
| K90 | Byzantine readers of an agent's store slow a backlog. | **not reached** | [Entry](bug-refused-1.md) | none |
| K91 | Hundreds of payments that an owner rejects take 20 s. | **not reached** | The search for the failing effects is slow. | none |
| K92 | Delivery is late on narrow links. | **not reached** | [Entry](bug-ledger-9.md) | none |
| K93 | An outage queues few calls, and few payments into a chain. | **not reached** | [Entry](bug-queued-calls.md). To try: set each lane's backlog apart from its rate. | none |
| K94 | A chain's lane is slow after a flood. | **not reached** | [Decision](../decisions/evm-capacity.md) | none |
| K95 | Among 128 ledgers, a starved one delivers almost nothing. | **not reached** | [Decision](../decisions/wide-overload.md) | none |
| K96 | A relayer's pause delays its confirmations severalfold. | fixed | [Entry](bug-core-5.md) | `a_relayers_pause_does_not_delay_`… |
| K97 | Old receipts are slow if an agent is far from its database. | **not reached** | Each takes a binary search. To try: an index of deliveries. | none |
| K98 | Refused messages fill a database. | **open** | [Three fixes were rejected](what-still-grows.md). To try: keep only their leaves. | expected to fail: `refused_notices_fill_no_database` |
| K99 | An agent's journal grows until a backup is named. | **not reached** | [Decision](../decisions/agent-journal.md) | none |
| K100 | An archive deletes nothing. | **not reached** | [Decision](../decisions/archive.md). `health` now warns of its disk. | none |
| K101 | An agent sizes `keep_bytes` by its own disk. | **open** | [Three fixes were rejected](what-still-grows.md). | expected to fail: `an_agents_own_disk_does_not_decide_how_much_history_its_database_keeps` |
| K102 | Undecided blocks have no bound. | **open** | [Three fixes were rejected](what-still-grows.md). | expected to fail: `a_replica_holds_a_bounded_number_of_undecided_blocks` |
| K103 | An idle network of 128 ledgers may grow in memory. | **not reached** | The cause is not known. | none |
| K104 | `recovery adopt` and forged handovers take unbounded memory. | **not reached** | [Entry](bug-known-19-ledger.md) | none |
| K105 | A test of a lossy restore failed in CI. | **not reached** | No cause is recorded, and the test went with that restore. | none |
| K106, K107 | Two tests of long chains of handovers failed in CI. | **not reached** | [Entry](bug-checks-on-busy-cores.md) infers one cause. | none |
| K108 | A delivery was not applied in 180 s, on a starved machine. | **not reached** | [Entry](bug-checks-2.md) | none |
| K109 | The SQLite example lost a step under the model of a disk. | fixed | [The model dropped its locks](../reviews/archives-under-faults.md#sqlite-in-the-power-cut). | `power/selftest.py` |
| K110 | A question went unanswered for 55 s beside a stopped and a backfilling replica. | **not reached** | Seen twice in `every_answer.py`. No case plays it now. | none |
| K111 | After a recovery, `proof --from-source` could not tell. | **not reached** | [Review](../reviews/runbook-check.md) | none |
| K112 | A repeated transaction got no answer in 30 s. | **not reached** | [Entry](bug-clients-67.md) | none |
| K113 | A browser's test repeats its set-up ten times. | fixed | [Entry](the-browsers-stalled-ledger-was-set-up-ten-times.md) | `a_transaction_that_no_block_holds_says_why` |
| K114 | A lane into a chain stood for 12 s. | **not reached** | [Decision](../decisions/sending-to-a-chain.md) | none |
| K115 | Two killed databases did not answer in 150 s. | **not reached** | [Decision](../decisions/ledger-kinds.md) | none |
| K116 | The audit of a forgery among 64 ledgers never finished. | **not reached** | [Review](../reviews/every-kind.md) | none |
| K117 | One random scenario had 7.6 s of unexplained latency. | **not reached** | [Decision](../decisions/random-latency.md) | none |
| K118 | A timeline once showed an outcome before its acknowledgement. | **not reached** | [Entry](bug-clients-52.md) | none |
| K119 | Four tests missed their limits on busy cores. | **not reached** | [Decision](../decisions/ci-stages.md) | none |
| none | A decision of a fork's abandoned branch halts its ledger. | **open** | [Seven fixes were weighed](abandoned-decision-halts.md). | expected to fail: `a_decision_of_the_abandoned_branch_does_not_halt_a_recovered_ledger`, `an_abandoned_disk_that_answers_a_starting_replica_does_not_halt_a_recovered_ledger` |
| none | Python's `follow` stops at a number that a recovery has passed over. | **open** | [Its error is now true](../reviews/review-gateway-layers-and-stalls.md). | none |
| none | The archive of a database that has pruned everything can stop at a recovery. | **not reached** | [Decision](../decisions/an-archive-and-a-fork.md) | none |
| none | An archive of `42474383` that a power cut has already stopped cannot be converted. | **open** | [Entry](archive-lost-in-a-power-cut.md). Its library does not open it. | none |
| none | An archive answers nothing while it repairs its store. | **open** | [Decision](../decisions/archive-store.md). A repair under running readers was rejected. | none |
| none | After a change of keys, Python's `wait` cannot tell a pruned payment's outcome. | **open** | [Entry](python-called-true-proofs-false-after-new-keys.md). Only retired keys' signatures are left. | none |
| none | By reading, a state sync of 2 GiB never begins below about 6 Mbit/s. | **not reached** | [Review](../reviews/timeouts-and-shares.md), which has further suspects. | none |
| none | Large sends on 100 lanes outgrow a connector's socket. | fixed | [Entry](idle-lanes-kept-their-shares.md) | `spare_shares.rs` |
| none | An old copy of every file of an agent, with a false word, passes for a move. | **open** | The fix of ops-1 allows it, since [it has the bytes of a move](../decisions/moving-an-agent.md). `42474383` refused both. | none; `moves/stale_copies.py` has the copies that are refused |
| none | The bench restarts no standby after a failover, and its audit knows no successor's balances. | **not reached** | [Measurement](../measurements/what-limits-banks.md) | none |
| none | Nothing runs the soaks, `complete_chain` has no test, and the scripts of restores and heavy deadlines run in memory. | **not reached** | The other checks that had become weaker are [restored](../reviews/archives-under-faults.md#the-checks-that-had-become-weaker), and the oracle and the power cuts have archives. | none |
| none | Small faults of messages and pages, and the leads that no script shows. | **not reached** | [The leads of the checks of `42474383`](../reviews/leads-of-42474383.md) | none |
| none | Fourteen liars can have a forgery applied, and a quorum that only forges is not named. | impossible | A false certificate has the bytes of a true one, and no two of those signatures conflict. | none |
| none | A ledger's stolen keys mint up to each peer's cap. | impossible | Those keys are all that a peer knows of its books. | none |
| none | A rollback of every copy and every witness goes unnoticed. | impossible | Every node reads what a crash at that moment would have left. [trust.md](../../docs/concepts/trust.md#losses-that-no-program-can-prevent) has this and its like. | none |
| none | A published header of rules 1 confirms a guess. | impossible | Signed and published bytes cannot be recalled. | expected to fail: `under_rules_1_a_public_header_does_not_confirm_a_guess_of_its_only_event` † |

`git grep -e 'fails with:' -e should_panic` finds the tests that are expected to fail. Two marks are of no bug above. `votes_of_a_batch_that_was_never_logged_cannot_leave_with_another` checks an assertion, and `a_later_change_of_committee_can_move_a_ledger_that_has_joined` shows a limit that no command meets.
