# What we know of the open bugs that the first fixes left or caused

The README's [known issues](../../README.md#known-issues) say what each costs a user. This page keeps the causes, and the fixes that are left to try.
The entries that [the index](README.md) marks as open have pages of their own.

| entries | found by | cause | fix to try |
| --- | --- | --- | --- |
| promises-29 (what remains) | The check of the promises | By reading, the agent makes a binary search in its store for each old receipt, and a gateway's lookups then all pass their deadline together. | Refuse the lookups that cannot end in time, or keep an index of deliveries. |
| known-18 (what remains) | The project's own guide | See [what still grows](what-still-grows.md). | The same entry. |
| database-56 (what remains) | A tester of the clients, by reading | A replay rebuilds a step's returns, so the agent [cannot spread them](bug-database-56.md) over several steps. | Store a limit on returns in each step's input, and the rest in the snapshot. |
| users-5, users-9 (what remains) | The fixes' author | A lane may queue 2,048 s of its byte budget, of which ten minutes are already 2.4 GB, and [320 s of a raised fuel budget](bug-users-9.md). | Let governors set each lane's backlog apart from its rate. |
| users-8, known-19 (what remains) | A review of what users can send, and a reading of this journal | See [users-8](bug-users-8.md#why-no-rule-of-admission-mends-the-rest) and [known-19](bug-known-19-ledger.md). | The same entries. |

## Which open bugs have a test

`git grep -e 'fails with:' -e should_panic` finds the tests that are expected to fail. One mark is of no bug: `votes_of_a_batch_that_was_never_logged_cannot_leave_with_another` checks an assertion. Those of rules 1 show limits that [trust.md](../../docs/concepts/trust.md) states, and that of a joined ledger's move one that [moving.md](../../docs/operating/moving.md) does.
The headings below are those of the [known issues](../../README.md#known-issues). A test marked † runs no node: it gives the state machine, the store or the database what the commands, the agent or the peers would give it.

### A ledger, a lane, a node or a command stops

| issue | test |
| --- | --- |
| A ledger that has left has too few validators | `more_than_f_validators_must_really_confirm_even_if_all_have_departed` †, which asserts the wait |
| A decision of an abandoned branch | `a_decision_of_the_abandoned_branch_does_not_halt_a_recovered_ledger` and `an_abandoned_disk_that_answers_a_starting_replica_does_not_halt_a_recovered_ledger`. [The cause](abandoned-decision-halts.md) |
| A recovery overtakes a revision of governors | `a_recovery_that_overtakes_a_revision_of_governors_stays_valid` † |
| A backup that is older than the others' keys | `one_peer_with_a_backup_from_before_a_revision_restores_the_others` † |
| A full lane stops a healthy one | `an_account_pays_a_healthy_ledger_between_its_payments_on_a_full_lane` † |
| A listed key pins memory | `a_listed_key_is_charged_for_the_buffers_that_it_pins` † |

No other issue under this heading has one.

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
| An agent's default of `keep_bytes` | `an_agents_own_disk_does_not_decide_how_much_history_its_database_keeps` |
| Undecided blocks | `a_replica_holds_a_bounded_number_of_undecided_blocks` |

No other issue under this heading has one.

### Scripts of fixed bugs

These declare no test, because they take minutes, hang on a race, a quick machine or a mount namespace, or repeat another: aops-2, core-5, lead-2, ops-14, store-4 and store-6 to store-9.
core-5 passes with and without [its fix](bug-core-5.md), since its forced pause misses the window. The script of a find such as lead-2 is `testing/regressions/lead/lead_2_*.py`.

## The rest

Smaller things that were noticed and not mended:

- A gateway's handlers of reads are bounded by count and not by bytes, and a listed key is not charged for the read buffers that it pins.
- Only the lanes' state has a type that proves a quorum's fresh word.
- With one replica stopped and another backfilling behind a slow link, some question of `every_answer.py` went unanswered for over 55 s in two runs. It is not known which, and no case plays that now.
- The simulation's counter of votes in doubt stays at 0.
