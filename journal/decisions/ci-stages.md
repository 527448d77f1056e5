# CI in stages

**Problem.** Flaky tests kept two of four submissions from landing. Twenty networks ran at once beside compilers, the simulation and the pure tests, at load averages of 200 to 350.
A formatting error showed only after 21 to 24 minutes. The load had also [weakened checks](../reviews/changed-checks.md#the-tests-of-stalls-backlogs-and-upgrades), and 84 of 318 commits had edited the one list of scripts.

**Decision.** The run has [stages](../../CONTRIBUTING.md#running-the-checks), cheapest first, and what reads a clock runs apart from what only computes.

| option for tests with deadlines | verdict |
| --- | --- |
| One at a time | Their lengths add up to over half an hour, of which most is an outage in which they wait. |
| Each pinned to cores of its own | A drain wants a core for each replica, for a few seconds. The large notices took 20 s of processor time, and so 8.9 s of their 10 on three cores. |
| A stage of their own, with weights that add up to less than the machine | Chosen. The outside checker and the browser's tests, which ran one after the other, share it. |
| The large drains in that stage too | Cores are not all that tests share. While other work saturated the disk, a drain of 190 MB took 29 s, and 7 s with its data in memory. |
| Those drains with their data in memory | They would no longer include their syncs. They have a last stage instead, which costs about 90 s. |

Scripts declare their tests in comments, which `libtest-mimic` lists at run time. The 259 names were the same before and after.
New files are told from old ones by a list, since a shallow clone has no history.

## The restored checks

The times are of debug programs on three cores of a busy machine, one run each. The program without the fixes is the parent of `d9f4985d`.

| check | change | with the fix | without |
| --- | --- | --- | --- |
| The large notices and the queued calls of `hostile_backlogs.rs` | The 10 s hold at any load average. | 8.9 s for the notices, with their data in memory | |
| `load/database-drain.py` | The 10 s are not excused, and the whole backlog must drain. | 6.5 s | |
| `stall/listed_keys_block_validators.py` | It runs at full size. | 1 s | 33 s |
| `stall/replica_floods_validators.py` | It runs at full size. | 0 s | 41 s |
| `stall/replica_grants_single_messages.py` | A second attack, `--throughout`, has the full size and the same 20 s. | 6.5 s, with its data in memory | 66 s |

No deadline became an expected failure. The two floods were not played without their fixes on an idle machine, where they may do less harm.

**What failed on the way.**

- At full size the first attack of single grants still passed without its fix, in 6.0 s. A relayer keeps to the certificate of an overdue delivery, so the grants reached only the first 15,000 of 160,000 messages.
- The new attack passed too with 96,000 messages. The old bucket had gained 2 MiB for each second of the set-up, which covered that backlog.
- The large notices took 16.7 s while two other networks shared their three cores.
- The queued calls failed in both runs on three cores. In the second they took 28.5 s, with 6.4 s of processor time for each replica. Their six idle ledgers alone use about two cores, so the test weighs six.

## The audit after hostile users

One of three audits of `hostile-users.toml` failed with "did not hold still for its balances". We infer that a replica took a throttled user's request after the two quiet seconds that the audit waits for.
No wait is long enough for certain, and an empty mempool says nothing about requests that are yet to be read. So the audit now notices that a lane moved while it read, and reads on, up to five times.
`the_audit_waits_for_a_hostile_users_last_messages` sends for longer than the first wait. The scenario itself was not played again, and its load [still does not wait](../bugs/bug-checks-3.md) for its attackers to start.

## The disk under twenty networks

A whole run with its data on disk failed in one set-up, before any fault. `up` took 12 s to write 200 keys and 63 s to prepare PostgreSQL, where the whole test takes 16 s with its data in memory.
The tests of `network_tests` kill processes and not the machine, so a sync that reaches the disk shows them nothing more. They now keep their data in memory where there is room, with the same limits.
The cost is that they no longer meet slow syncs by chance: `TMPDIR=/tmp` brings those back. A second reader adds that they no longer meet reused inodes, or read a scrubbed file from a device.
In the same minutes `runbook_restore.py` failed for a database, because `health` did not report the restore in time. We take the disk for the cause, but did not show it.

Two more runs left the deadlines on disk. In one, `lost_races.py` missed its 10 s with 13.3, while the disk wrote 130 MB and 9,000 requests a second, and some task waited for it 94% of the time.
In the other the queued calls took 12.0 s, of which 6.2 s were each replica's processor time, so that test has little margin.
That stage's tests also share the disk, so they are in memory too, and their times no longer include a device's syncs. The drains and the outside checker stay on disk.

That stage is less quiet than its weights say. In one run on 32 cores, 190 to 470 threads were runnable for three minutes, and the cores were 76 to 85% busy.

## Back on a real disk

All these trials shared 32 cores and one disk with builds and other networks, at load averages of 200 to 960. No limit or load of any test was changed.

| what ran on the disk | trials | failures |
| --- | --- | --- |
| All 29 deadline tests, at a weight of 24 | 4 | In the third, `up` did not prepare a database in 120 s. In the fourth, the dead link took 13.4 s and the queued calls 13.7 s. |
| 48 tests of disks, mirrors and restores, at 8, beside those | 1 | Both runbooks of a database failed in `up`. |
| The 15 Rust tests of disks, backups and copied logs, at 4, beside the first row | 3 | None. |
| Those 15 and the 11 deadline scripts that weigh one core, at 12 | 10 | In the ninth, a wiped replica caught up in 85.6 s, against 80. Sixteen more tests ran beside it, of which four failed too. |

The last row is now the stage `disk_tests`, which takes about 160 s. The 18 other deadline tests and the scripts of restores stay in memory, since they have not had ten trials on a quiet machine. None of these misses was forced.

We guessed that `up` waits for the thousand syncs of `initdb`. One `syncfs` in their place took 69 s against 53 s under that load, and 1.5 s against 1.9 s in a lull, so we left it.

## Overlapping the stages

**Problem.** A run took 34 to 39 minutes in nine stages, one after another, and no run had recorded where the time went. One run failed on a full disk.

| option | numbers | verdict |
| --- | --- | --- |
| Record each job's and each test's wall time and processor time | The wrapper adds one shell to each test. nextest's JUnit report has no processor time. | Chosen. |
| More networks at once | Thirty scripts, drawn at random, used 0.7 of a core each on four cores. The six that weigh three cores used 0.2 to 0.9. | 36 slots in place of 20. The Rust tests, whose networks are busier, get at most 16. |
| The simulation and the altered builds beside four stages | They had run beside one, and the two builds had waited for each other. | Chosen. Idle priority alone was too little: Linux shares the processor among sessions first, so their sessions also get the least weight. |
| The checker, the browser and the upgrade beside the tests of disks | They are three small networks, beside 12 slots, on 32 cores. | Chosen. |
| Tools installed beside the build | The checker's and the browser's took 89 s. | Chosen. |
| One test program for each crate | Two small programs of `testing/e2e` took 1.4 s each to compile and link, on a busy machine. The 41 such files would save a few core-minutes, or under 10 s of a run, and each edit would then compile all of them. | Rejected. We had guessed that linking was dear. |
| A built cargo-deny | The registries have none of the pinned version. Its build is beside the workspace's, and shorter. | Rejected. |
| Events in place of the scripts' fixed sleeps | Those of 5 s or more add up to about 20 minutes of one slot, or 35 s of a run. Many are a fault's length, or the time in which something must not happen. | Left, since a changed wait is a changed test. |

`cargo build --bin` resolves features without the development dependencies, so the stand-in for the next release had compiled tokio, hyper and what depends on them a second time. An example among its targets prevents that.

Six tests of `network_tests` had missed a limit or a timeout [when they were starved](../bugs/bug-checks-on-busy-cores.md). Two of them, on Byzantine leaders, failed again with six tests on four cores. All six now run in `deadline_tests`, unchanged.

### What the first measured run showed

The goal was 20 minutes, and the run took 31.6, with about 2,700 Rust tests and scripts. No test failed for want of the processor. It used 9 GiB of disk.

We had guessed that the tests mostly wait, and that the run was short of slots. It is short of processor time. It used 841 core-minutes, which are 26.3 minutes of 32 cores, and the cores were 85% busy. So no schedule reaches 20 minutes.

| work | core-minutes | what could be saved |
| --- | --- | --- |
| 1,073 tests in `network_tests` | 373 | A test takes 22 s and 0.96 of a core, a quarter of it in the kernel, so more than 36 slots gain nothing. Thirty scripts used no less on 4 cores than on 32, so smaller thread pools gain nothing either. The 20 dearest tests take a quarter. Optimising the workspace further was not tried. |
| The build and the lints | 140 | The build takes 101. Build scripts and macros are optimised like the libraries, which they need not be. |
| The deadlines | 100 | `a_quiet_ledger_restarts_quickly` takes a third. Three tests take about 250 s each, which is the whole stage. |
| The planted bugs | 55 | Each search starts 32 seeds, and most bugs show in one of the first few. On four cores the search took 8. |
| The simulation, the stand-in and the packages | 28, 27 and 14 | |
| The disks, the checker, the browser and the upgrade | 65 | The checker's six plays take 287 s, one after another, and 110 s longer than the rest of their stage. |
| The pure tests and the drains | 28 and 7 | |

The longest test, `evidence_at_the_end_of_a_long_chain_can_be_exported`, took 545 s of the 900 that any test may take.

## A test waits for room

With a fixed number of slots, a run on a slow host had 200 to 500 runnable threads, and lost 25 to 45% of its time to the host. One or two tests then failed in most runs, and seldom the same ones.
Fewer slots would have slowed every quick host, and longer limits would have weakened the checks. So a test now starts only while the processor's use, with stolen time, is below its stage's limit.

In the first two runs with that rule no test failed for want of the processor, although the host took up to 29% during the deadlines. The first took 34 minutes from a fresh clone.
The networks' stage ran with 11 to 74 runnable threads in the samples that we read. The deadlines' stage doubled, from 253 s to 543, partly because seven tests moved into it. Two runs do not show that the suite is steady.

## Packages

`cargo package` needed a version for each dependency of the workspace, and three files that lay outside their crates, which are now reached through links. `testing/packages` unpacks the packages outside the checkout and checks that the program compiles from them.
A debug program that was built so ran the commands of the README's first tour, on two ledgers and four validators.

A package has none of the workspace's profiles or `.cargo/config.toml`. So a release build from packages had no overflow checks, and did not abort on a panic.
`packaging/crates` now packages a copy of the source, in which the program's manifest has the release profile. In the repository that would make Cargo warn on every command.

The second run at 36 slots met two old races in tests, [of a skipped nonce](../bugs/a-skipped-nonce-failed-a-test.md) and [of a search for keys](../bugs/a-search-for-keys-reads-endless-changes.md). Up to 770 threads were runnable in the first. So there are now 28 slots.
In that run `a_name_that_gets_no_answer_stops_no_lane` also missed the 30 s of its set-up. It runs 24 replicas in one slot and holds them to times, so it now runs with the deadlines and weighs six. That it was starved is inferred, and was not forced.

The first run at 28 slots never started 127 tests. The group of Rust networks had stopped at its first test of weight 2 that did not fit, and nothing looked at its queue once its last test had ended. We read that from the order of the log, and did not force it. Heavier tests are no longer in the group.

## Several tests for one sample

**Problem.** A run took 34 to 37 minutes. The networks' stage used 15 cores of the 21 that its limit allows, and admitted 1.25 tests a second, which is one for every other sample. We took the admission for the bottleneck, and hoped to save 200 s there.

| option | numbers | verdict |
| --- | --- | --- |
| One sample admits as many tests as it shows room for, and the networks get 36 slots | Each start counts as 4 cores for the networks, 8 for the disks and 10 for the deadlines. The networks took 843 s in place of 882, with more tests and the checker beside them. | Chosen. The limits on the processor's use are unchanged. |
| A process that samples all the time | It would save a test one sample's wait. The lock's holder can share its sample without one. | Rejected. |
| The checker's plays at once | The deadlines of the disks' stage would meet a busier machine. | Rejected. |
| The checker beside the networks | At its small size it holds nothing to a time. Its 281 s are hidden, and the disks' stage took 197 s in place of 222. | Chosen. |

[The run](../measurements/ci-runs.md) took 31.7 minutes, so the goal of 30 was missed. The deadlines took 420 s in place of 543, but on another day's host, so that is no measure of this change.

**The guess was mostly wrong.** From minute 11 to minute 19 the machine stood at 62 to 70%, which is its limit. So the stage is short of processor time, and no admission can shorten it much. What is left:

| what | seconds | why it was not taken |
| --- | --- | --- |
| The networks' tail. `no_plan_is_written_while_evidence_cannot_be_read` takes 124 s, and starts 124 s before the end. | about 50 | A priority for the scripts of over a minute would do. There was no run left to try it. |
| The `heavy::` scripts start in one clump, and their weights fill the slots at 45% of the processor. | about 40 | The same. |
| The deadlines' tail, in which `an_old_hold_refuses_no_later_payment` runs alone | about 25 | The same. |
| The wiped replica behind a narrow link waits 39 s for room, and ends its stage. | 39 | It would meet a busier machine. |
| `a_quiet_ledger_restarts_quickly` and the two tests of `replacing_each_disk_in_turn` use 1,172, 628 and 470 s of processor time. | about 120 | A cheaper set-up changes a test's load. |
