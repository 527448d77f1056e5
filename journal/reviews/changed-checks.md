# Second readings of the checks that changed

## After `bb37105`

Somebody who had written none of the changes read those that their authors listed. A script then paired each of the 884 older Rust tests, and each helper, audit rule and simulation function,
with its successor, and showed where a number, a comparison or an assertion differed. Those places were read, with the differences in the checker's checks and plays and in `.ci/run`.
**Not read:** changes of identifiers alone, the golden vectors, the attackers' code, the fuzz targets, the Python and browser tests, the checker's decoders, and the new tests and audits
(the agent, PostgreSQL, joins, the mixed play). For those, only the authors' notes were read. The checker's later renaming was only skimmed.

The scenario files and `failed-seeds.txt` are unchanged. One test was deleted, `digits_are_grouped_in_threes`, with its function.

| check | verdict |
| --- | --- |
| The audit excused every refusal as "applied earlier" | **Weaker, and restored.** Only a ledger that has adopted a recovery of that source is excused, and a new test shows it |
| `plant-bugs` did not build, since its copy lacked three crates | **Mended.** All 13 bugs are caught, and the same seeds pass without them |
| A captured ledger's backlog of replies no longer counts refusals. A full lane takes 4 messages, not 3. Users queue at least 7.5 million messages in an outage, not 15 | By design: every refusal is a message. The upper bounds stand, and `a_source_that_never_acknowledges_…` bounds the refusals |
| The network's id no longer follows `lane_limit` or the cap | By design. The genesis block does, and that is tested |
| A transaction gives up after three refusals, not two. The stage is "unknown" while two of four validators are silent | By design, and both tests assert more than before |
| Two status tests hold the reverse lane first | As strict: the source again cannot know the outcome, and every assertion is kept |
| Overflow, decimal amounts, the replica's write-ahead log, the tests that moved to the host, reworded errors | As strict, or stricter |
| The checker's `another_message_arrives` flips the recipient's first byte (`d3466a9d`) | As strict: the record still decodes, so the check itself must catch it |
| The checker's new check of `tidewater.received` expects no row for an expired message | Exact in both directions. The guide was changed to say what the agent does |
| Six accountability tests repeat a command while it says that it cannot tell (`c4d02f46`) | As strict about answers, since the first definite one must be right. They no longer require an answer at the first try, only within 180 s |
| Three tests' inputs follow the register (`05d50e86`), and a log line is reworded (`6fc276db`) | As strict, or stricter |
| `.ci/mutants` named a file that had been renamed | **Mended.** It was not run |
| `.ci/run` passes without the third-party vectors, and says so | Weaker only where their folder is absent and `TIDEWATER_VECTORS` is unset |

### A failure of the test of three damaged replicas

`a_ledger_that_has_pruned_survives_damage_…` failed once with "ledger/0/2 does not answer", and its logs were lost. With that run's seed, the bit flips in an index file of `ledger/0/2`, and in most runs
the scrubber finds it 3.5 to 8 s after the restart, which is about when the audit begins. The audit looks at the replicas until they are level, but only required an answer to the last look but one.
So a replica that began its rebuild between the last two got none of the 30 s that a replica gets which began a moment earlier. The failed audit took 0.55 s, which it can only have done in that way.
That exact message did not recur in 18 diagnostic runs of the old code, most with a slightly different length. Two other failures did.

- Three times the replica rebuilt while it was being read, from a snapshot above the tip that it had reported, and had yet to backfill.
  The audit now requires both looks to be level, and retries such a read for the 10 s that it gives other passing errors. The replica must still serve that tip. The test itself is unchanged.
- Four times, on a starved machine, a replica answered "not yet" for a block below its tip. That was an older [bug](../bugs/bugs.md) in the replica. It is fixed, and has a test that failed before.

## After `68bfe55`

Somebody who had written none of the changes read them: those that their authors listed, the names of all deleted tests, and the differences in the Rust tests, the scenarios,
the checker's plays and checks, the simulation and the audit. The golden vectors, the checker's decoders and doctored records, and most of the attackers' code were not read.
A verdict rests on reading, unless it says that a test was run. A third reader checked the restored tests, and found that two had dropped a case.
The test of the cap has its first mint with no wait again. The test of replicas 300 ms apart now requires that nobody is skipped at 38 s, where it was 27 s, and that is left.
That reader also accepted that the tests with 10,000 sockets take turns: together they had run out of files.

No scenario file that existed has changed. No seed was removed from `failed-seeds.txt`. Two new tests in `long_chains.rs` are ignored for their length, and no old one is.

### Restored

Each of these was run, and passes.

| check | what it had lost | now |
| --- | --- | --- |
| The mempool's size (`ef61c07`) | The pool and its test were doubled, so that one sponsor's half held a client's whole credit | The old test, and the old size. One sponsor may fill two thirds of it, which is 307 ms of work where a client has 300 ms in flight. The smallest pool's reserved quarter now takes 64 sponsors to fill, not 128. This has not been timed |
| `fifty_hostile_accounts_get_no_honest_transaction_refused` | Each account made one attack in a block and not three, and honest senders had weights | Three, with and without weights |
| 300,000 messages a second on one lane | Deleted, and left to the test of all scenarios | A test of its own, with the budget that governors would set |
| A captured ledger's calls through a contract | One block in place of a hundred, so only the burst was bounded | Both |
| `whatever_a_captured_ledger_sends_it_gains_at_most_the_cap` | One block, with no time passing | Up to seven, hours apart |
| Rejected transactions count against the budgets | It no longer showed that one rejection takes anything from the others | It takes exactly what its admission would |
| `fresh_accounts_have_only_their_sponsors_share` | The sponsor itself was left out | It must wait too |
| An occasional large message | It was only checked against the limiter, and could take 0.3 s | Beside one greedy sender it is also accepted at once, and delivered |
| `a_leader_that_leaves_deliveries_out_keeps_none_waiting` | The liar need not have been the next to lead | Each of three replicas lies in turn |
| Replicas 300 ms apart | Nothing required that all lead, or that leaders stop failing | After 4 s no further leader is skipped, and after the period of skipping all four lead in strict turn. The rate stays weaker: see below |

Our first version of the last one required all four to lead from the fourth second on, and failed: three did. A leader whose view fails is skipped for up to 8 s, and the old test, too, let leaders fail in its first 4 s.

### Weaker by design

| check | why |
| --- | --- |
| Replicas 300 ms apart make 9 checkpoints in 3 s, not 68 | [Terms of one block](../decisions/rotating-leaders.md#what-it-costs) are not pipelined. The design would allow longer terms, so this is the price of our choice, and no test can win it back |
| A transaction that one replica holds is final within 1 s, not 0.4 s | Nothing is forwarded |
| A dead leader costs one short wait in every 8 s, where it lost its term once | Skipping ends by itself, and serves no promise |
| A lone relayer that cannot reach a quorum waits. Validators need not prove a fork, store evidence or hand over without a relayer | Validators only sign and answer |
| A captured ledger's gain is bounded by the cap alone, and greedy users may use up an asset's room | There is no rate of value |
| Users can fill a lane after an outage of 12 minutes. A large message may wait 0.3 s behind fifty others. A block may burn 48 million fuel, not 10 | A sponsor is promised only its share, and a destination applies as fast as it can |
| The default budget does not carry 300,000 messages a second | The defaults together must fit what a ledger can apply |
| The bench's load and the checker's customers have listed keys, and the tests of fairness among many addresses are gone | That promise is withdrawn |
| A forgery that left nothing false behind, while no relayer ran, is not found | The monitor reads no old blocks |

**`hostile-users.toml` is an easier scenario than it was, though its file is the same.** Its results do not compare with the earlier ones.

- The bench sized the shared rate for the whole network's load, about 8 MB a second. It now leaves the default budget of 4 MiB, so attackers get about half as many bytes in.
  [A like change was once undone](../decisions/hostile-users-at-full-rate.md#the-disk-was-the-limit). We accept this one because the product's own default fell, from 16 MiB, and the bench never goes below it.
- The bench gives the busiest honest senders weights, and they need them. We ran the test of fifty hostile accounts for 25 s, where it runs for 3 s, with no weights: 1,529 of about 500,000 honest transactions were told to try later.

### As strict, or stricter

- **Gone with their mechanisms:** the tests of holds and rates of value, forwarding, complaints, hints of who leads, validators' turns and borrowing, the processor's credit, and chains in evidence.
  So are the planted bug `no-silence-after-a-greeting` and the referee's rule about terms. A replica that lost its disk must now approve only one view of the forty.
- **The monitor's decoys have a height each.** It ranks by time and not by height, so they crowd a forgery as hard as before.
- **The bound on what validators signed before a fork** is read while the ledger is stopped, before the second branch exists. It still forbids every height that only that branch has.
- **The audit** excuses "too old" only where a pruned block holds the intended outcome, fails when it cannot read, and now needs exact balances.
- **The checker** keeps its limits and seeds. Its checks of caps replay both ends of a lane, and its forgers use both kinds of certificate.
- **The client's** bounds on repetition are back, and the other listed changes only follow an interface or add a demand.

### Not covered

`copies_of_one_transaction_cost_one_check` went with forwarding. A replica still skips the check of a client's transaction that it already holds, and no test shows that.

### A failure found on the way

`bad_signatures_from_one_address_hold_up_no_batch_from_another` failed in 15 of 17 runs: the honest caller heard nothing for 1.5 s, and gave up.
The public's thread slept after each step, for as long as the debt that the step had caused. So a lone attacker was never overdrawn, and its 128 tasks all ran ahead of a newcomer's.
The thread now sleeps before a step, and the unchanged test passed 10 runs of 10. Our first guess, that sockets were polled too seldom, was wrong: polling after every step failed 6 runs of 6.

`votes_on_an_old_checkpoint_do_not_displace…` once failed before its attack began. Its set-up polled until a handover awaited its certificate, and never saw one that the relayer had certified between two polls.
It now takes the handover's block in either state. The attack, the waits and the assertions are the same.

### The audit's wait for a rebuilding replica (`77d8d21a`)

A third reader found it as strict. A replica must now be level in two looks instead of one. It gets 10 s more to serve a header that it lacks, and the audit still fails if it never does.

### The outside checker's list of what a database received

The check first expected a row in `tidewater.received` for an expired message, as the guide implied. The agent refuses such a message before the database sees it, so the guide was corrected.
The check now demands that there is no row, and another requires the sender to be told "expired". A second reader found that as strict.

## With the first fixes of the bugs of `3dea7f5b`

Each `bug-ID.md` names the tests that its fix replaced, and a tester who wrote none of them read the changes. Most were as strict, or had asserted the bug. These were not:

| change | verdict |
| --- | --- |
| Every end-to-end test repeated a read that could not tell | Weaker about availability. It is now limited to `accountability`. |
| `governors_pause_and_resume_their_own_lane`, `every_kind.py` and one test of `trusted_host` | Wrong or weaker. All three were made strict again. |
| `evidence_pages.py` | It checks nothing when the ids happen to ascend, which is at most one run in 24. |
| `claims.rs` | It no longer checks that a pay-out without a claim is refused. That refusal moved to the intake, where it has no test. |
| `old_checkpoint_for_empty_disk.py` | It passes on the kept proofs alone, and so does not show the catch-up before a first vote. |
| `governors_are_told_that_the_ledger_refused_their_pay_out` | Its assertion is stricter, but its timeout rose from 10 s to 60. |
| `application.py` | Its attack with a prepared write no longer aims at two of the views. |
| The simulation's check of votes | Stricter than before, but it does not take a replica's own signature in a decision for proof of an old disk. |
| `a_stream_from_a_database_keeps_up` | It was expected to fail, and passed once on a busy machine, where fewer payments were made. It may now pass, which is weaker. |
| `receipts_for_messages_that_nobody_sent_do_not_pile_up_in_a_session` | The captured ledger now also shows its era, without which a session reads none of its blocks. The blocks and the bound are unchanged. |
| The first outside checker in `./test.sh` | For a short time it ran beside the Rust tests, and failed once in three runs there ([clients-51](../bugs/open-bugs.md)). It runs after them again, as it always had. Its checks are unchanged. |

## With the fixes of restores, forgeries and anchors

Testers who wrote none of them read the changed tests, and found these weaker. One more had lost its check that a freeze stops pruning, which has a test again.

| change | verdict |
| --- | --- |
| `edges.py` | A payment to a ledger that may yet join now gets 503 and not 422, which is as exact. The command, the faucet and Python have lost that case. |
| `edges.py` and `under_faults.py` | An empty page of notices may advance its cursor, as the API says. That cursor is now not checked at all. |
| `trust_taken_back.py` | It overrides the check of both plans, where only the second should need that. |

## A race in the power scripts' kill

`a_log_that_cannot_be_written_ends_no_process` failed once, at a load average of 320: four nodes ended with 1 at their start. We infer that the nodes before them still held their ports. `Lab.kill` waited only until each
process's first thread was a zombie, and now waits for all its threads. No check, limit or workload changed. The failure did not recur in four runs without the change.
A tester read the change, and found it as strict.

## The tests of stalls, backlogs and upgrades

A tester who wrote none of these changes read each diff from `a4f3de78` to `cf2639ce`, and did not run the tests. Most of the weaker ones were expected failures or excused before, so CI demands more than it did.

Six more had traded their limit of ten seconds for a count of work: the four of `hostile_backlogs`, `a_large_notice_does_not_wait_for_a_pause_in_small_payments` and `load/quiet-restart.py`. One had also halved its outage.
The reader found them weaker, so they have their first limits and workloads again, beside most of those counts.
At a load average of about 200 the large notices then took 13.8 s, and the queued calls 6.5 s. So those two stay known issues, and excuse their time while the load average is above the number of cores.
A second reader found those two weaker in time than their first form, and the other four stricter. That reader also found the changes to `oracle.py`, the state's `restore.rs` and the database's tests of quotas as strict. Another tester found that at CI's size `replica_floods_validators.py` also passes on a release build without its fix.

### Weaker

- `database/refused_bodies.py`, in place of `agent/refused-bodies.sh`: the old one allowed 25 MB of growth for 50 MB of notices, with the default settings. The new one allows 150 MB for 150 MB, with no retention and a quota of 10 MB, and counts bodies, not the database's size. It tests a weaker promise: a bound, where the old one asked that bodies are not kept. The new SQL test of the quota is exact. Since [database-49](../bugs/bug-database-49.md) the script is expected to fail again.
- `fifty_funded_accounts_*` (two tests): the attackers now get 20 and 9 transactions, where at most 19 and 8 were allowed. That is the fix's stated cost. The counts are now exact, and still no honest payer may wait.
- `stall/one_address_starves_unlisted_relayer.py`: the stranger no longer shares the relayer's address, which hid [stall-41](../bugs/bug-stall-41.md). `--full --same-address` plays the first check. CI watches 25 s instead of 70. The limit is the same, and no longer excused.
- `stall/listed_keys_block_validators.py`: CI watches 25 s instead of 70, and at that size the old program passes, so it does not guard the fix. Only unit tests and `--full` do. The flood has short frames too.
- `stall/replica_grants_single_messages.py`: CI plays a fifth of the backlog against the same 20 s, which the old program would pass. The guard is the new unit test `grants_of_single_messages_do_not_slow_the_backlog_around_them`, which needs no clock.
- `stall/validators_flood_relayer.py`: CI plays 6 faulty of 19 at a fifth of the load, for 25 s instead of 60. The 10 s stay and are no longer excused, and a new limit of two cores catches the old program. `--full` is stricter than before.
- `stall/replica_floods_validators.py`: only in that CI watches 25 s instead of 70. The 10 s are no longer excused, and the flood has short frames too.
- `stall/stranger_stalls_validator.py`: slightly, since it now passes if only half of its 240 connections send their flood. The 10 s are no longer excused.
- The unit test of `reread_limit.rs`: "a first read never waits" is no longer tested, because it is no longer true. Two tests of the new rule replace it. One allows 293 reads where the bucket gives about 77, so it would miss a bucket that begins full.

### As strict, or stricter

- `load/database-drain.py`: as strict. Its set-up asks for a smaller backlog because the window forbids the old one, and more than 135,000 now fails. CI plays 45 s instead of 120, which still fills the window. As before, CI excuses the time, and with it a backlog that never drains.
- `listed_flood` in `agent_limits/public.rs`: as strict. It raises two budgets so that the same 300,000 messages fit, and its expected failure is gone.
- `up_takes_the_logins_from_the_roles_of_a_server_of_an_earlier_release`: as strict. It runs `upgrade` first, and asserts the same.
- The `upgrade_*` scripts: as strict for the new procedure. They run `upgrade`, and some may first go back to the old release for a quiet snapshot. One gives the start 60 s instead of 40.
- `when_blocks_shrink_the_mempool_holds_only_a_few_of_them`: as strict. An exact count replaces a range, and a new test guards the hard limit.
- `a_delivery_of_costly_calls_is_stored_once_and_every_block_is_applied_whole`: as strict. The counts are still exact, and still add up to 160.
- `a_transaction_over_a_budget_keeps_its_nonce_and_is_told_the_limit_and_the_time`: as strict. Another account now uses up the budget, and the 500 ms are still checked to the millisecond.
- `users_who_fill_both_lanes_in_every_outage_make_neither_pause`: as strict. It doubles the fuel budget so that the bytes still fill the lane, and asserts the same.
- The three `keep_out` tests in `crowds`: stricter. They asked for admission at some time, and now ask for it at once.
- `a_lost_account_has_no_successor_and_what_it_spent_is_taken_from_its_claims`: as strict. The refusal is checked later and more exactly, and a new test covers the earlier moment, at which the payment is now held.
- The first unit test of the validator's `memory.rs`: stricter. The damage must also be remembered after a further start.
- `messages_of_which_no_copy_is_left_are_named_and_only_an_order_goes_on_without_them`: stricter. Steps were only added.
- `blocks_are_held_from_before_the_backup_and_within_the_limit`: stricter. A late hold must keep more blocks, and one case is new.

### Changed, but not on the authors' list

- `governors/transaction_proof_unverified.py`, `governors/lost_under_replaced_committee.py` and `plain/forgotten_loss.py`: as strict. Each gained a case, and the old case is checked as before.
- `power/lab.py`: as strict. It waits longer, and for every thread, before it goes on after a kill.
- `answers/oracle.py`: as strict. It lists `upgrade` as a command that reads nothing.
- The client's `lane_diff.rs` and `restore.rs`, the golden vectors' `governance.rs` and `light_client.rs`, and the database's `logins.rs` and `owners_function.rs`: as strict. They follow changed interfaces, bound a wait or add a case.

The first sizes were played once each on the fixed code, with debug programs at load averages of about 30. The longest waits were 0 s for stall-4, stall-5 and stall-8, and 5 s for stall-9 with the stranger at the relayer's own address.
The backlog of stall-6 drained in 2.0 s.

## A wiped replica of a newcomer

`a_ledger_that_slept_through_a_join_catches_up…` failed once: the newcomer never answered after one replica was wiped and another stopped. We infer that the stop came before the wiped one could vote, since `up` waits only for a quorum.
The ledger must then wait ([ledger-1](../bugs/bug-ledger-1.md)). The test now waits for the full margin before that stop, and still needs the wiped replica for its quorum.
A second reader found the test wrong under that rule, and its replacement as strict. It no longer covers, by chance, a stop while the wiped replica votes but is still backfilling.

## A suspended refund, and a header that was a fork

| check | change |
| --- | --- |
| The outside checker's check 24 ([clients-67](../bugs/bug-clients-67.md)) | It was wrong. It expects `suspended` and `resolved` of a refund that became a claim, where it expected `refused`, and still compares every step. |
| Its play `repairs` | It also waits until its own expired payment's refund has been suspended, where any refund would do. So check 24 always meets one. |
| Its check 32 | A report that lacks the lane is a failure with a message, where it was a crash. |
| `a_header_from_the_end_of_time_does_not_crash_the_gateway` ([clients-68](../bugs/bug-clients-68.md)) | It raced with the freeze that its own header caused, so it now stops the relayer. Every answer must still be `applied`, and one must now be acknowledged too. |

A second reader found these as strict, by reading.

## Slow and narrow links

`slow_links_stop_a_ledger.py` and `narrow_relayer.py` are no longer expected to fail. Each now asks again when `lanes` cannot tell a height or a backlog, which happened once at a load average of 480.
Before, an unknown height could pass for progress or for a stall, and an unknown backlog ended the script. Their limits and workloads are unchanged.
A second reader accepted both, and noted that a retry can run about 20 s past a limit.

## Nodes that are still starting

[checks-21](../bugs/bug-checks-21.md) changed only set-ups.

| check | change |
| --- | --- |
| `up` in `clients/common.py`, `stall/lib.py`, `promises/network.sh` and the Rust tests' driver | It also waits until each replica, agent and validator of a new network has been ready, and fails if one never is. |
| `read_only_key.py`, `strict_umask.py`, `word_from_another_user.py` | Their change of owner passes over a file that a running node has removed. The stopped node's files all change owner, as before. |
| `up_after_a_join.py` | Frankfurt's replicas hang from their start, where they were paused soon after it. The 25 s for which `up` must stay silent now begin once the other two ledgers are ready. |
| `one_stale_replica.py` | Its set-up waits for the validators too, where a failing `health` ended it. |
| `too_old_after_idle_steps.py` | Its set-up waits up to 480 s for the same 2,300 steps. The 20 s of questions and the verdict are unchanged. |
| `database-drain.py` | A figure that it only prints leaves out a thread that has just ended. |

A second reader found these as strict, except that faults no longer fall on a first start by chance.

## Sends that wait during a restore

`an_agent_learns_from_the_validators_of_a_restore…` and `after_a_restore_the_agent_refuses_to_sign_until_the_runbook_is_followed` make a send on the restored store before its recovery, and expected it to leave by itself.
Since [governors-81](../bugs/bug-governors-81.md) the agent puts it in doubt. Both now assert that, let it leave as the owner would, and keep their other assertions. The second makes one more payment first, which shows that the comparison has ended.
A second reader found both as strict.

## Deliveries that arrive out of order

`deliveries_that_arrive_out_of_order_are_applied_in_order` gives its deliveries to one replica, as soon as the four have started. If that replica begins to vote too late for its first view, it is skipped as a leader for eight seconds, and the test allows two.
The fix of [stall-43](../bugs/bug-stall-43.md) changed the order of the simulated tasks, and the test's seed then lost that race. Of 30 other seeds, one lost it before that fix and two after it.
The test now begins after the first period of skipping. Its seed, deliveries and limits are unchanged.
A second reader found it as strict.

## A source that must prune before the test begins

`invented_lost_payment.py` once ended in its set-up, at a load average of 350, because its source had not pruned 20 s after the last notice. It usually has by the time of that notice. We suspect a snapshot that was slow or skipped, but did not show it.
In that case alone, the set-up now sends the work for one more snapshot and waits 90 s more. `edited_answers_end.py` and `skipped_restore.py` share it. What the three check is unchanged, and a source that never prunes still fails them.
A second reader found them as strict about what they claim, but noted that this could hide a skipped snapshot. The set-up now says when it happens.

## A forgery that was not applied

`a_forgery_freezes_its_lane_on_a_ledger_that_gained_the_newcomer_by_a_recovery` once ended in its set-up, at a load average of over 300: the forged delivery was not seen to be applied in 180 s. **The cause is not known.**
By reading, the likeliest is a stale header of the source, on which the forgery gets the number of the true notice. The set-up now takes only a forgery that follows the notice, and prints the lanes if that is not applied. The limit and the checks are unchanged.
Our first change also offered the forgery again. A second reader found that this could hide a dropped delivery, so it is offered once, as before.

## The first whole run with backups, stamped bodies and private ledgers

That run of `8ec34bf3` had its data in memory, and other work beside it. Of 1,843 Rust tests up to the drains, 13 failed.

| failed | cause | change |
| --- | --- | --- |
| Two upgrades of an earlier release's network | The default of `keep_bytes` was written into a store that was then refused. | The product. |
| A listed key beside a flood of handshakes | [A race](../bugs/bug-unread-hint.md), by reading. | The product. |
| The oracle of answers | It did not know `backup` and `restore`. | Its list. |
| Three forks and two stale replicas | They needed copied logs to pass for intact, which seals now prevent. | Their set-ups roll whole disks back. |
| `last-replica.sh`, `skipped_restore_pruned.py` | Their set-ups raced with pruning. | They wait for the events. |
| A stranger who reads an agent's memory | One call missed its 6 s at a load average near 700. No other cause was found. | It runs with the other deadlines, with the same limits. |
| `quiet-restart.py` | One poll of `/v1/health` in its set-up got no answer. The script allows 5 s, and the gateway's own timeouts add up to more. Why that reading was slow was not shown. | The poll is repeated. Its limits on the restart are the same. |

A second reader found each of those checks as strict. It noted that the two floods now have less load beside them, after a failure whose cause is unproven, and that they needed their twins' weight.
It also noted that no deterministic test covers the race of handshakes.

## With rules 2, and with the fixes of the bugs of `5a7d5a61`

Somebody who wrote none of them read each existing test and check that changed between `88870a6b` and `802f8489`. The verdicts rest on reading.

| change | verdict |
| --- | --- |
| The checker's `repairs` play | **Weaker, and left so.** From its restore on, the restored ledger's sixth of the load is not expected, since the load keeps its void nonces. Only the checker's own customers use that ledger afterwards. Its three replicas count as out until the last adoption, where that was 5 s, so only the play's deadline bounds the recovery. The other ledgers' limits, the faults and every check of safety stand, and void nonces have a new check. |
| The simulation | **Not covered.** Every store passes for current, so it never plays [the rule of ops-5](../bugs/bug-ops-5.md). |
| Tests in which three replicas lose their disks, or only copies remain, now order a recovery: `restarts.rs`, `backups.rs`, three of `nemesis`, `last-replica.sh`, `false_recovery_advice.py`, `stores_older_than_logs.py`, `ops_1` and `store_7` | Weaker about availability, by design. Each keeps its check of the data. In `replicas_with_the_lost_history_stop_…` the refusal and the new era now get 10 s each, where all had 10 s. |
| `abandoned_unseen.py`, `repeat_abandons_blocks.py` | They accept a ledger that goes on with or without a later order, and then allow a second 40 s. Their verdicts are unchanged. The first would excuse blocks that the later order abandons, but the second would not. |
| `store_8`, two tests of forks, `earlier_network.py` | As strict. Their set-ups get past the new rule, by the operator's override or by seals. |
| Hostile users deploy before the clock starts | As strict: the attack now lasts its whole episode. Only the deployment of its contracts no longer falls under load. |
| `tcore_5` | As strict. Its limit had risen to 60 s, and is 10 s again. |
| `copied_payments.rs` | Stricter. Every case is kept, and both that were expected to fail must pass. |
| The backlog of calls: 176 and not 528, and 15 s and not 43 | As exact, for a smaller bound. The test of snapshots acknowledges its calls to stay within it, and keeps its number. |
| `each_stage_has_the_time_…` | Stricter: three lower bounds lose their 2 s of slack. They assume that the validators' and the destination's times do not lag the wall clock. |
| The agent's list of functions, the upgrade of an owner's functions, `core_4`, `ops_5`, `ops_13`, `sql_14`, `use_2`, `quiet-restart.py`, `leaver_with_slow_clock.py`, and the waits for pruning | As strict, or stricter. `waiting_calls.rs` replaces two scripts that ran only by hand. |

The same reader went more coarsely through the checker's checks, plays and rules, the audit and `plant-bugs`, from `5a7d5a61` to `a81831cd`, and found none weaker. The checker's decoders and its new files were not read.
No limit or seed changed, and no planted bug was dropped. The audit expects no outcome of a delivered send only on a chain, which shows none. Only the check of the vectors skips asking whether an accused committee sat.
