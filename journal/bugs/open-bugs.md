# What we know of the open bugs that the first fixes left or caused

The README's [known issues](../../README.md#known-issues) say what each costs a user. This page keeps the causes, and the fixes that are left to try.
The entries that [the index](README.md) marks as open have pages of their own.

| entries | found by | cause | fix to try |
| --- | --- | --- | --- |
| governors-110, governors-111 (under rules 1) | A tester of the fix of [governors-96](bug-governors-96.md), which does not reach them | A validator asks its peers for changes only while it is deciding one. A relayer's chain begins at genesis at each start, and it asks only the deciding committee for a change that no ledger has. The second was seen once. | Let a validator also ask its own chain's members while a source is off that chain. Ask the newest known members for old changes too. |
| wcore-2 | An outside check of the core | Discovery starts from the founders. | See [core-4](bug-core-4.md). |
| promises-29 (what remains) | The check of the promises | By reading, the agent makes a binary search in its store for each old receipt, and a gateway's lookups then all pass their deadline together. | Refuse the lookups that cannot end in time, or keep an index of deliveries. |
| known-18 (what remains) | The project's own guide | A step's record holds its refused messages too. Deleting it kept a restore of their source from being adopted ([database-49](bug-database-49.md)). | Delete only records without an accepted transfer, and let a lane's comparison treat a missing delivery as pruned. |
| governors-93 (what remains) | A tester of the clients | A ledger keeps no record of a transaction that it has lost. [Details](bug-clients-80.md). | None is known. |
| database-56 (what remains) | A tester of the clients, by reading | A replay rebuilds a step's returns, so the agent [cannot spread them](bug-database-56.md) over several steps. | Store a limit on returns in each step's input, and the rest in the snapshot. |
| agent-3 (what remains) | The fix's own tests | A restored ledger learns of its lost payments from their destination's blocks. Without a hold, or above its limit, those are pruned after the retention. | None is automatic: [no finite disk keeps them all](bug-agent-3.md). A hold by default would only move the limit. |
| governors-72 (what remains) | The fix's author | A lost pay-out is in no other ledger's records, so nothing ties its payee's debt to the claim. | Let a pay-out name the lost account whose debt it takes, which changes the signed order: see [the entry](bug-governors-72.md#what-remains). |
| users-5, users-9 (what remains) | The fixes' author | A lane may queue 2,048 s of its byte budget, of which ten minutes are already 2.4 GB, and [320 s of a raised fuel budget](bug-users-9.md). | Let governors set each lane's backlog apart from its rate. |
| users-8, known-19 (what remains) | A review of what users can send, and a reading of this journal | See [users-8](bug-users-8.md#why-no-rule-of-admission-mends-the-rest) and [known-19](bug-known-19-ledger.md). | The same entries. |

## Which open bugs have a test

`git grep -e 'fails with:' -e should_panic` finds the tests that are expected to fail. One mark is of no bug: `votes_of_a_batch_that_was_never_logged_cannot_leave_with_another` checks an assertion.
The headings below are those of the [known issues](../../README.md#known-issues). A test marked † runs no node: it gives the state machine, the store or the database what the commands, the agent or the peers would give it.

### A restore can lose money, or pay twice

| issue | test |
| --- | --- |
| A refund's claim is paid again | `a_lost_sends_refund_that_was_paid_out_is_not_kept_too` |
| A delivered call fails | `a_delivered_call_of_a_contract_that_the_backup_lacks_keeps_its_outcome`, `a_delivered_call_does_not_fail_if_the_lanes_are_delivered_in_another_order` † |
| A refused call runs | `a_refused_call_does_not_run_if_its_source_has_pruned_the_refusal` † |
| Claims in place of refunds, after an earlier release's restore | `a_ledger_that_an_earlier_release_restored_beside_a_gone_one_refunds_a_mistyped_payment` † |
| An earlier release's backup lists no files | `a_backup_with_an_earlier_manifest_that_lacks_its_inbox_stops_a_restore` |
| A call that had run expires | `a_call_that_ran_in_time_does_not_expire_if_its_onward_call_was_certified_late` † |
| A contract repeats its call | `a_restore_does_not_repeat_an_onward_call_that_holds_the_time`, `a_restore_does_not_repeat_an_onward_call_that_its_destination_has_pruned` † |
| A send in doubt is debited twice | `a_send_that_is_resolved_as_credited_is_not_debited_again_if_a_late_list_names_it` † |
| A lost payment's value is spent again | `no_account_spends_after_a_deferral_what_it_had_paid_to_the_silent_ledger` † |
| A database forgets its lost keys | `the_repeat_of_a_payment_that_a_restore_has_lost_pays_nothing` † |
| A pruned payment is debited from nobody | `a_lost_payment_that_its_destination_has_pruned_is_debited_again` † |
| A signature never expires | `an_earlier_releases_signature_abandons_no_block_of_ten_years_later` † |
| A reserved nonce pays again | `a_later_eras_nonce_that_an_earlier_release_took_is_not_taken_again_after_a_restore` † |
| A copied payment without a stamp | `under_rules_1_an_earlier_releases_copied_payment_is_credited_once_too` † |

These have none:

- A lost account's late debt. A passing test pins the case of an earlier release's restore, since its blocks must replay.
- A call that takes another branch, fails by the time, or traps although its onward call stands.
- The wrong one of two expired calls, and a call that is answered twice.
- A refund that is skipped, and credited by a statement.
- The skipping of pruned payments, and a statement's wrong line.
- A backup that an earlier restore abandoned, and the inbox archive that only one peer has.
- The incomplete records of earlier releases' restores.

### Wrong answers

| issue | test |
| --- | --- |
| An unseen id is too old to know | `an_id_that_a_restored_ledger_has_yet_to_see_is_not_too_old` |
| Steps overflow an `integer` | `a_step_fits_an_integer_after_22_restores` †, `a_step_fits_an_integer_after_the_restore_of_a_backup_that_is_four_months_old` † |

These have none:

- A claim that is listed under another payment's id.

### Leaks, and guilt that goes unnamed

| issue | test |
| --- | --- |
| Public headers under rules 1 | `under_rules_1_a_public_header_does_not_confirm_a_guess_of_its_only_event` †. `api/api_1_*.py` and `core/core_3_*.py` show it on real nodes, by hand. |
| Promise 5 under rules 1 | `under_rules_1_a_lane_that_a_recovery_began_takes_no_certificate_for_an_earlier_epochs_height` † |
| A forgery while its source has lost its keys | `a_ledger_without_keys_disputes_a_forgery_while_its_revision_is_not_endorsed` |

These have none:

- An earlier release's open network, and its bodies without a salt.
- A forgery while its source is halted, or just after its recovery.

### A ledger, a lane, a node or a command stops

| issue | test |
| --- | --- |
| A restarted relayer while the founders are down | `newcomers_are_served_while_the_founders_are_down` |
| A recovery overtakes a revision of governors | `a_recovery_that_overtakes_a_revision_of_governors_stays_valid` † |
| A backup that is older than the others' keys | `one_peer_with_a_backup_from_before_a_revision_restores_the_others` † |
| A full lane stops a healthy one | `an_account_pays_a_healthy_ledger_between_its_payments_on_a_full_lane` † |
| A contract of many short functions | `a_contract_of_many_short_functions_is_deployed` |
| A joined ledger cannot move | `a_later_change_of_committee_can_move_a_ledger_that_has_joined` † |
| A listed key pins memory | `a_listed_key_is_charged_for_the_buffers_that_it_pins` † |

No other issue under this heading has one. `record/tcore_8_*.py` shows the ledger that has left, by hand.

### Delivery takes longer than the promised ten seconds

| issue | test |
| --- | --- |
| A hostile user fills a cap | `a_user_who_holds_a_whole_cap_leaves_room_for_a_payment` † |
| A very large transaction waits | `a_transaction_above_a_minute_of_its_share_is_admitted_in_the_end` † |

No other issue under this heading has one. Most need the whole machine, and [performance.md](../../docs/reference/performance.md) has the commands.

### Growth, and the rest

| issue | test |
| --- | --- |
| Refused messages fill a database | `refused_notices_fill_no_database` |

No other issue under this heading has one.

### Scripts of fixed bugs

These declare no test, because they take minutes, hang on a race, a quick machine or a mount namespace, or repeat another: aops-2, core-5, lead-2, lead-10, ops-14, record-3, record-5, store-4 and store-6 to store-9.
core-5 passes with and without [its fix](bug-core-5.md), since its forced pause misses the window. The script of a find such as lead-10 is `testing/regressions/lead/lead_10_*.py`.

## The rest

Smaller things that were noticed and not mended:

- A gateway's handlers are bounded by count and not by bytes, and a listed key is not charged for the read buffers that it pins.
- Only the lanes' state has a type that proves a quorum's fresh word.
- By reading, `committee propose --gone` does not see that a restored ledger's waiting lane was never opened, so its governors must close it first.
- With one replica stopped and another backfilling behind a slow link, some question of `every_answer.py` went unanswered for over 55 s in two runs. It is not known which, and no case plays that now.
- The simulation's counter of votes in doubt stays at 0.
