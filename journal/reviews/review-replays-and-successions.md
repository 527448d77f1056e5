# A second reading of replays, successions and copies

This is a reading of commit `3c2386ef`. Nothing was built or run, so no find below has been reproduced. "Sure" means that the code shows every step of the sequence.
Line numbers are those of that commit.

## Finds that are sure, worst first

### 1. A succession credits a refused return a second time

`crates/ledgers/postgres/src/ended.rs:36`, against `docs/building/postgres.md:189`.

1. A send of 100 is returned, and the owner's `apply` refuses the return, because the account is closed.
2. The guide says that the owner must now assign the value. The owner books it to another account.
3. `prune.sql:47` keeps that row of `received` for good, and nothing marks it as assigned.
4. The ledger ends. `NOT_IN_BOOKS` credits the sender 100 again, for every such return in the ledger's history.

A database declares no issued total, so `plan.rs:81` takes the larger sum as issued. The file adds up, and no line shows the new money.
**Fix:** leave these rows out of the balances, and list them in the file for the owner. Or make a refused return an unposted entry, whose row goes when it is posted.

### 2. A succession hides missing payments that cancel out

`crates/relay/governance/src/succession/plan.rs:206`, and `books.rs:53`.

1. After the copy, Alice pays 100 to a peer, and the peer pays 100 to Bob.
2. The peer prunes both.
3. The position is unchanged, so `unexplained` is 0 and no line is written. Alice keeps 100 that she has spent, and Bob lacks 100.

The planner knows of the outbound gap (`with_gaps`), but uses it only to mark returned sends. Neither the file nor the report says that `made` is incomplete, so an application repeats what is missing from it.
**Fix:** put each lane's ranges without a record into the file, in both directions, and print them. Show the unexplained debits and credits apart, if the peer's totals of sent and received allow that.

### 3. `made` lists payments that were not made

`crates/relay/governance/src/succession/lanes.rs:116` to `125`.

- The copy has transfer t without an outcome. The peer refuses it, the lost blocks take the refund, and the peer prunes that refund. No `Refunded` entry is found, so t is listed as a payment that must not be repeated. The payee never got it, and the sender stays debited.
- The peer had applied a forgery under t's number, and an adoption moved its cursor back. `reopened_end` only means "may have applied", but t is listed under `made` too.

**Fix:** list both under `in_doubt`. The first case is that the peer's first kept message lies beyond the copy's cursor. The test `no_account_is_debited_or_refunded_for_a_message_that_a_forgery_or_an_adoption_leaves_in_doubt` pins the second answer, and must change with it.

### 4. A returned send with a binary reference is not marked

`crates/ledgers/postgres/src/ended.rs:40`, and `plan.rs:105` and `235`.

A send with the reference `\x00ff` waits in the backup, and the lost steps deliver it. The returned send has the text `\x00ff`, and the made payment has those bytes as lossy text. They differ, so `may_have_been_made` is false, and a repeat pays twice.
A notice that the lost steps sent is never marked either, since `made` has only transfers.
**Fix:** read `to_bytes(s.reference)`, and compare bytes. Mark every returned notice if the peer has applied anything beyond the copy.

### 5. The database's runbook let applications run before the replay (mended in the runbook)

The gate stops only sends. An application that opened an account after the restore could reuse a lost account's number, and the replay or the retry of an unposted entry would credit that stranger. A local transfer could also move a balance that the replay must debit.
`restore-a-database.md` now says to stop them. Step 3, which opens the lost accounts, must still use their old numbers before any new one is given out.

### 6. A standby agent can take an old store for current, without a word

`crates/relay/agent/src/proof.rs:102`, `process.rs:224`, and `last_signed.rs:98`.

1. The active agent signs steps after the last one that the standby has followed. The standby may be a quarter of a second behind, or may have been stopped for a day.
2. The active agent's machine and the store are lost, and the store is recovered to a point just before those steps.
3. The standby takes over. If no validator knows a later header, it signs other steps under those numbers, and no word is asked for or recorded.

`has_standby` comes from the agent's configuration, so it cannot tell a failover from a restore. A connector that reports no run gets `Basis::Synced`, which never doubts. The validators limit the loss to the steps since the last checkpoint that they saw.
**Fix:** treat a missing run as unknown. Let the connector show that this server was promoted from a synchronous standby, and ask for the word otherwise.

### 7. A succession's files can be read by every user of the machine

`bin/tidewater/src/commands/ledger/succession_file.rs:30` and `33`, and `candidate.rs:98` and `107`.

`opening.json` has every account's balance, and payments with their references. It is made with the default mode in an ordinary folder, while backups and journals get private ones. `ledger-N.opening` is also written beside the clients' network file, and so goes wherever that folder is copied.
**Fix:** use `create_private_folder`, and write the opening only into the host's private folder.

### 8. `ledger succeed` fails on an unposted entry for an unknown account

`crates/ledgers/postgres/src/ended.rs:108`.

A replay stops at a gap, and leaves an unposted credit to an account that the backup lacks. The runbook then sends the owner to a successor. The guide's function `account` returns null for that address, and reading the row fails with a driver's error. The owner can go on by opening the account first, but nothing says so.
**Fix:** use `coalesce(find_account(account), account)`, and post the entry so that it becomes an `unknown_account` line.

### 9. An order without a deadline also escapes the rule for closed claims

`crates/relay/host/src/host.rs:201`, and `crates/relay/server/src/intake/check.rs:141`.

Only admission refuses such an order. A faulty leader can include a pay-out that governors signed under an earlier release. It never expires, and it skips `check_closed_claim`, so the claim and its transfer can both be paid.
**Fix:** let replicas refuse to vote for a new block that holds one. Recorded blocks then still replay.

### 10. Smaller ones

- A store that has lost both its list of files and its oldest segment takes that for pruning (`file_list.rs:26`). The set-up of `wops_5` now relies on this, and must change with the fix.
- A hidden outcome becomes `unknown` only when a later send of that lane has an outcome (`agent/src/outcomes.rs`). The last send of a quiet lane stays `sent`.
- If every other ledger is given with `--peer-copy`, `ledger succeed` asks no node, and writes its file although those ledgers may run with open lanes (`succeed.rs:85`). `ledger candidate` and `ledger check` catch that later. It should refuse if the network answers and does not call them gone.
- After any recovery of a ledger that its peer has adopted, a closed lane's claim is paid only on a refund, or once the peer is gone (`closed_claims.rs`, `row.adopted == Era(0)`). If both stay in the network, the value stays in suspense. `leaving.md` says so.
- `ledger post` names `tidewater.unposted`, which does not exist (`opening.rs:142`). The table is `tidewater_private.unposted`.

## Suspected

- `ledger succeed` takes its ledgers from a best-effort discovery (`succeed.rs:60`). If that misses a ledger that joined later, its position is in no total, and `ledger check` visits only the lanes in the file. Compare the register with that of the sitting committee, which the command has fetched already.
- After an agent's key was lost, its adopted tags cover only the store of that moment. A replay of an older backup should then fail with "written with another key". `touch NODE_KEY.adopt-records` should help, but no runbook says so.
- `journal` prints that a backup which begins now has the journal's newest step. That is false for a backup of a lagging replica, and pruning to that step can delete what the backup needs. Let the owner read the step from the backup itself.
- A peer's extract has the sum of all positions. With two peers, each can work out the other's.

## What held

I found no fault in these: the order of commit, journal, signature and watermark; a kill at any point of a replay; two restores from one backup; an old primary that returns; the skipping of send ids; `--cancel-conflicts`; the posting of an unposted entry exactly once; the rule for an operator's word; and the refund of text addresses, also for refunds and replies to earlier senders.
I did not read the upgrade of stored data, the repair from sources, the rules of rejoining, the SQLite example's replay, or the Python client.

## The design's requirements

| requirement | state |
| --- | --- |
| A ledger never goes on without a block that it is known to have signed. | Not met while the governors' lossy recovery exists. Find 6 loses blocks of which nobody knows, without a word. |
| The lossy procedure goes only after the new ones have landed. | Met. |
| No runbook can get an honest validator named, or deliver a payment that was never debited. | Not met. The lossy order still starts backups whose validators have lost their logs. |
| The recovery of a frozen ledger passes the check. | Met for reference ledgers. An agent passes only through `permit_recovery`, so it needs the same exception before that is deleted. |
| The journal is pruned only up to a named backup, and `health` warns before its disk is full. | Met. A standby's gap is in its log and metrics, and not in `health`. |
| A replay starts only on the owner's command, for one named server. | Met. |
| A succession writes its file only when no peer has an open claim or awaits a page. | Met, except when every peer is given as a copy. |
| Every cent that is not explained is shown. | Not met: finds 1 and 2. |
| Execution never asks which release wrote a block. | Not met. The branch of find 9 is a new one of that kind. |
| Old data opens whole, and rules 1 only lead to rules 2. | Not checked. |

## Whether the earlier reviews' finds are fixed

**Fixed, and seen in the code:** both double payments in the proof of non-delivery; frozen lanes, gaps, doubts, advice across eras and the suspense account's number in a succession; the hidden last step of an ended database; the bound on unposted entries; the scans of `--cancel-conflicts`; the order of `numbered` and `unknown`; the time limit of a replayed step; a standby that reads an old primary; one height for a word; testimony on stored headers; the advice of `restore`; and a pay-out to a text address.

**Missed, and fixed after this reading:** a start could overwrite the only copy of a signed block that had no finality proof yet (`copies/plan.rs`). The fix is right by reading. No test plays that double damage on real files.

**Still open, and now in the known issues:** the lost list of files; claims' numbers after a partial pay-out; Python's `OtherEra` against an honest gateway; and the JSON `margin`.

**Still open, and lose nothing:** an agent can fence a replay that starts at the same moment, and `restore` by a user who cannot write the key's folder may replace a current store.

## Changed tests

No test was removed after `651794f6`.

| test | verdict | reason |
| --- | --- | --- |
| `an_old_archive_of_data_and_keys_is_not_taken_for_a_move` | Weaker | The validators now run, and the test waits until one has signed a later height. The old sequence still forks. No rule can tell it from a crash, and `trust.md` says so. The test does check that an opened account earns a checkpoint. |
| The plant `crosses-no-gap` | Weaker | `cross_gap` is still in the product, for proofs that are lost to damage, and I found no test that is known to fail without it. Add one that damages a run of proofs on every peer, or delete the function. |
| `a_transaction_that_no_block_holds_says_why` | Slightly weaker | Its assertions are the same. But it repeats its set-up up to ten times for a cause that was never forced, so a faucet that fails nine times in ten passes. Stop the replicas between two blocks instead. |
| `the_page_says_all_that_health_says` | Slightly weaker | It now compares the page with the JSON verdict, and no longer with what `health` prints. A line that is printed outside the verdict goes unnoticed. It does now require a failing count of validators on the page. |
| The margin test | Weaker for one case, on purpose | With one voter of four on one ledger, it now expects the better margin. A new test requires that the verdict fails and names that ledger. The JSON figure is a known issue. |
| The seeds of CI | As strict under rules 2, weaker under rules 1 | Rules 2 have 300 random seeds in place of 60, and rules 1 the reverse. Every seed that failed is played under its own rules, and a failure still fails the job. |
| The other planted bugs | As strict | Each has its old range of seeds, now under rules 2. One that is not caught fails the job. |
| Six tests that moved to the stage of deadlines | Same assertions, less load | Their limits are unchanged, but they no longer run beside the other networks. |
| `check_passes_wrong_connectors.py` | As strict | The same four mistakes are in valid places of the new text, and a replacement that finds no text fails. As before, any failing exit code counts. |
| `an_unexplained_error_holds_only_its_own_lane_...` | As strict for the new rule | It keeps the minute and the replay, and adds that the credit is unposted, and then posted once. |
| `wops_5`, `sql_4`, `reads_from_old_primary.py`, `hostile_connector.py` | As strict | Only the set-up changed. |
| `a_hidden_outcome_is_unknown_...`, `a_step_offers_only_a_few_...`, `ufix_4`, `under_load.py`, `succession_play.rs`, `closed_claims.rs` | Stricter | Each gained a case or an assertion, and lost none. |
| `successors.rs`, and the planner's unit tests in `copies/plan.rs` | As strict | A constant and a deleted field follow the code. |
| `a_message_behind_others_is_told_how_many_and_how_long` | Stricter | It checks the rate too. It asserts that on the first estimate, so it may fail on a starved machine. |
