# Tests that failed when the suite ran on busy cores

**Found by** two partial runs of the end-to-end tests beside five builds and other networks, at load averages of 100 to 730. Their purpose was to force the races that CI meets only now and then. These failed, among about 1,200.

| failure | cause | fix |
| --- | --- | --- |
| `every_answer::is_true_during_a_backfill`: "no state sync" | The set-up took a 410 to mean that a ledger had pruned, but two replicas suffice for that answer. A third still had the first block, so the empty disk downloaded the blocks. That repeated in 2 of 12 runs. | This test and two others wait until every replica has pruned. 24 of 24 runs passed. |
| `honest_payments_are_all_delivered_while_users_attack_in_every_way`: two attackers did nothing | Hostile users deployed their contracts within their episode. That usually took 0.4 to 2 s of its 11, and here about 10. | They deploy before the scenario's clock starts, so the attack lasts the whole episode. |
| `the_runbook_restores_a_database_from_before_a_join_and_then_a_switch` | `recovery order` asked the restored ledger once, and gave up on "catching up". | It asks again for a while. |
| `governors_abandon_no_block_unseen` | Its set-up waited for words of `health` that need not appear. | `resume_after_roll_back` orders a recovery only if the ledger asks for one. |
| `ten_thousand_long_polls_leave_room_for_everything_else_and_are_all_answered`: 503 | Each long poll made its own lookups, which took about 20 s of processor time in all, and none may queue for over 32 s. On two cores the test took 19.5 s, and once in CI 36 s. | Polls for one message share the result of any lookup that began after they arrived. |
| `a_relayer_that_starts_watches_a_new_era_before_it_has_read_the_old_ones_handovers` | Its set-up polled a ledger that was checking the largest handovers, and gave up at one lost connection. This was not forced. | The read is repeated, as that set-up's others are. |
| `a_leader_whose_blocks_seem_to_deliver_the_next_messages_stops_no_lane`: 4.2 s | Its whole network got 1.1 cores. | None. |
| `metrics_call_no_healthy_ledger_down` | The ledger was starved, and `health` failed too. | None. |

## A set-up's race in CI

`byzantine_nodes_that_read_the_agents_store_over_a_slow_link_stop_no_backlog` delivered none of its 300,000 messages. Its link carries 39 times a second the largest step that follows a stored block without deliveries.
That block is usually london's own order for a budget, and that step has 1.8 MB. Here the certificate of frankfurt's order came after london's, so the step had 2,382 bytes, and the link carried 93 kB a second.
The set-up alone repeated that in 1 of 12 runs. It now waits for that certificate before london's order, and asserts that the step has over 1 MB. The test without a slow link shares it, and could pass with such a harmless read.

## Tests starved by their neighbours' sessions

`a_burst_of_lost_races_is_answered_in_time` failed twice in CI, with 31 and 33 s, where it takes 1.6 s alone. In the second run the host took a tenth of the processors.
Linux shares the processor among sessions first, and `up` gives each node one if its host has a database. So each of a neighbour's 40 validators weighed as much as all tests without a database together.

Beside 24 busy sessions and 200 busy processes in the shared one, the script did not end in 60 s. In a session of its own, at the same time, its burst took 3.6 s. Every Rust test now has its own session.
The checker and the browser's tests, which would have shared a single one, have a stage of their own. That leaves the deadlines more cores than before, and costs about four minutes. No test's limit or load has changed.
