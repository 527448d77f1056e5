# Bugs

Each entry says how one bug showed, who found it, its cause, its fix, its test and its cost. The [known issues](../../README.md#known-issues) list those that are open, and [one table](open-bugs.md) has the state of each since `42474383`.

- [A complete statement lacked the payments to an account's other address](an-accounts-other-address.md)
- [`recovery adopt` failed with "too old to know", or passed over pruned payments](bug-adopt-too-old.md)
- [api-10: a nonce of a later era paid before a restore, and again after it](bug-api-10.md)
- [After a restore, a payment that a forger had copied was credited twice](bug-copied-payment.md)
- [A stranger read a private ledger's claims and used nonces from its refusals (core-1, api-5, api-4)](bug-core-1.md)
- [A transfer of 0 in a new asset stopped a lane (core-6)](bug-core-6.md)
- [A relayer of some lanes did not freeze an accepted forgery (core-7)](bug-core-7.md)
- [evm-era-end: a chain took a restored peer's lost payments without their debits](bug-evm-era-end.md)
- [With no answer, `keys` took the keys of genesis for current](bug-keys-of-genesis.md)
- [Python called a receipt of rules 1 badly signed after a revision](bug-old-receipt-new-keys.md)
- [A slow source made a relayer's reads ever smaller](bug-shrinking-reads.md)
- [A flood of handshakes evicted a listed key's new connection](bug-unread-hint.md)
- [agent-1: an agent and its standby fenced each other for ever](bug-agent-1.md)
- [agent-2: reads of the agent's store were charged to nobody](bug-agent-2.md)
- [agent-3, postgres-12, postgres-4, known-3: a restored ledger decided again what its lost history had decided](bug-agent-3.md)
- [agent-5: the asset "0" left as real EUR](bug-agent-5.md)
- [agent-6: a backup from before a change of committee could not be recovered](bug-agent-6.md)
- [agent-7: a stranger kept out a recovery by replaying an earlier one](bug-agent-7.md)
- [agent-8: the agent never left a hung connector](bug-agent-8.md)
- [A payload or a remnant passed for a record of the write-ahead log (agreement-1, agreement-5)](bug-agreement-1.md)
- [A proposal was too large for those who had to read it (agreement-2, stall-10, known-6)](bug-agreement-2.md)
- [Leavers erased the keys that a pending recovery needed (agreement-3)](bug-agreement-3.md)
- [After a pause, a validator polled nobody for twice as long (agreement-4)](bug-agreement-4.md)
- [256 expired proposals ended an epoch's agreement (agreement-6)](bug-agreement-6.md)
- [api-9: an exposed gateway showed a private ledger to anybody](bug-api-9.md)
- [use-3: forked Python workers got each other's answers](bug-use-3.md)
- [use-4: `Undecided` hung a process pool](bug-use-4.md)
- [use-5: a misread connection string put its password in a log](bug-use-5.md)
- [use-6: Python gave a local gateway's token to a proxy, and could not send a slash (use-12)](bug-use-6.md)
- [api-14: every local user could read a private ledger's blocks (use-11)](bug-api-14.md)
- [use-10: `init` made ownerless accounts from keys in hexadecimal](bug-use-10.md)
- [use-7: a closed terminal ended `send` in silence](bug-use-7.md)
- [use-13: `reconcile` signed a list that nobody saw](bug-use-13.md)
- [api-13: three small false answers on a private network](bug-api-13.md)
- [api-3: a lying gateway made `follow` skip outcomes](bug-api-3.md)
- [api-18: a lying gateway made `wait` call a refunded payment applied](bug-api-18.md)
- [sql-5: a lost send's id got another payment's outcome](bug-sql-5.md)
- [api-7, record-6, lead-5: a delivered payment that a restore lost was called displaced](bug-api-7.md)
- [record-1: a delivered and debited payment was called invalid](bug-record-1.md)
- [record-2, api-15: the nonce of a lost payment was "not yet" for ever](bug-record-2.md)
- [After a restore, Python's `wait` failed for every earlier payment](bug-python-wait-kept.md)
- [Python's `wait` timed out for a payment that a slow chain had applied](bug-python-wait-chain.md)
- [api-11: Python's `pay` neither paid nor gave up](bug-api-11.md)
- [api-8: the explorer's link to later notices found nothing](bug-api-8.md)
- [record-7: `committee` commands assumed the committee of genesis](bug-record-7.md)
- [lead-14: with 64 assets, `up --load` failed](bug-lead-14.md)
- [lead-6: from afar, `health` counted a validator that was cut off](bug-lead-6.md)
- [ops-2: `reconcile` listed a lost payment under another's id (record-4)](bug-ops-2.md)
- [ops-9: `reconcile` dropped a statement's lines in silence](bug-ops-9.md)
- [lead-9: `proof N@1` lost its fallback to the source](bug-lead-9.md)
- [lead-10: `reconcile` hung when its peer stopped](bug-lead-10.md)
- [api-2: a lane's pages missed payments after a restore (record-5)](bug-api-2.md)
- [api-6: a new stream skipped payments after a restore (record-3)](bug-api-6.md)
- [api-12: the repeat of a delivered `send` exited with 1](bug-api-12.md)
- [evm-send: `send` from a chain called a payment refused that was made](bug-evm-send.md)
- [claims-era: `limits claims` listed `6@1` as `6`](bug-claims-era.md)
- [Tests that gave up on a true "cannot tell" (three of the four failures of checks-2)](bug-checks-2.md)
- [Checks that could not fail (part of checks-3)](bug-checks-3.md)
- [One test's network took another's port (checks-5)](bug-checks-5.md)
- [A slow machine doubled an agent's memory (checks-20)](bug-checks-20.md)
- [Tests acted on nodes that were still starting (checks-21)](bug-checks-21.md)
- [clients-1, promises-5, known-20: a payment was called invalid, and was made](bug-clients-1.md)
- [clients-3, agent-4, known-8, governors-1, governors-10, agent-10: pay-outs, claims and orders](bug-clients-3.md)
- [clients-4, clients-5, plain-2: the Python client paid twice, or could not pay](bug-clients-4.md)
- [clients-6: a payment that was applied, or would be, was called displaced](bug-clients-6.md)
- [clients-7, safety-10, plain-8: one key made `verify` call a refunded payment delivered](bug-clients-7.md)
- [clients-8, checks-1: one stale replica hid a pause or a freeze](bug-clients-8.md)
- [clients-9, promises-7, governors-11: a process that had missed a change denied it](bug-clients-9.md)
- [clients-10, known-11: two commands reported one payment](bug-clients-10.md)
- [A stream of receipts from a distant database fell ever further behind (clients-13)](bug-clients-13.md)
- [clients-14, promises-10, governors-12, clients-16, power-2: dead ends of `ledger candidate` and `up`](bug-clients-14.md)
- [clients-15, clients-33, plain-3, plain-9: smaller faults of the Python client, and two of its neighbours](bug-clients-15.md)
- [clients-17, promises-3, plain-7, clients-23: pages of notices skipped some, or never ended](bug-clients-17.md)
- [clients-18: readers of a large notice made the gateway call a healthy ledger down](bug-clients-18.md)
- [clients-19: a web page could read a closed network through the local gateway](bug-clients-19.md)
- [clients-20, promises-6, promises-9: answers that went back](bug-clients-20.md)
- [A stranger's unknown accounts held up a gateway's larger transactions (clients-21)](bug-clients-21.md)
- [clients-22, in part: a FIFO as a lock, an unfunded account, and escapes in errors](bug-clients-22.md)
- [clients-24: a busy account could not be read from replicas at different distances](bug-clients-24.md)
- [clients-25: `proof` replaced a saved proof with one that showed less](bug-clients-25.md)
- [clients-30: `lanes` said "0 waiting" of a ledger without a quorum](bug-clients-30.md)
- [clients-31: `send` paid and exited with 1, or ended without a word](bug-clients-31.md)
- [clients-32: after a destination was restored, a refunded payment was called applied](bug-clients-32.md)
- [clients-34: after any recovery, Python could not learn the outcome of an earlier payment](bug-clients-34.md)
- [clients-35: after a restore, a reader of notices skipped new ones](bug-clients-35.md)
- [clients-40: Python's `wait` called a credited payment displaced while its source did not answer](bug-clients-40.md)
- [clients-41, database-20 and clients-45: an expanded `send` with a random key sent twice for one debit](bug-clients-41.md)
- [clients-42, clients-44 and database-21: `EXPLAIN` showed samples of other applications' rows](bug-clients-42.md)
- [clients-43: `up` did not resume while one replica of four could not start](bug-clients-43.md)
- [clients-50: one stale replica of a restored source made a payment "displaced"](bug-clients-50.md)
- [clients-52 and clients-51: a timeline gave a false time for the acknowledgement](bug-clients-52.md)
- [clients-53: a source said "not yet" of an outcome that it had pruned](bug-clients-53.md)
- [clients-61: a status said `suspended` after the claim was paid or dismissed](bug-clients-61.md)
- [clients-62: a faucet call that ran out of time did not give its signed transaction](bug-clients-62.md)
- [clients-63: the status of a payment on a held lane said that nothing held it up](bug-clients-63.md)
- [clients-64: the documents advised raising `lane_limit`, which is fixed at genesis](bug-clients-64.md)
- [The faucet opened an account, and its error did not say so (clients-65)](bug-clients-65.md)
- [A payment that became a claim was called failed (clients-66)](bug-clients-66.md)
- [The outside checker expected `refused` for a refund that became a claim (clients-67)](bug-clients-67.md)
- [An applied payment was `unknown` beside a captured source, for a false reason (clients-68)](bug-clients-68.md)
- [Four wrong answers that the fixes of governors-91 to governors-93 left or caused (clients-80 to clients-83)](bug-clients-80.md)
- [database-1: `select (tidewater.send(..)).*` sent with no debit](bug-database-1.md)
- [database-3: the agent read from the old primary, and sends stayed `sent` for good](bug-database-3.md)
- [database-4: one bad payment made the owner's function decline 98 good ones](bug-database-4.md)
- [database-5: an agent that was limited to three connections never reconnected](bug-database-5.md)
- [database-6 and promises-11: a standby on the same machine never took over from a hung agent](bug-database-6.md)
- [database-8: a publication of all tables stopped the ledger](bug-database-8.md)
- [database-9: `connector check` passed connectors that create or lose money](bug-database-9.md)
- [database-10: an `ALTER TABLE` refused good payments](bug-database-10.md)
- [database-13: a payment failed for its argument's collation](bug-database-13.md)
- [database-27: a database called a receipt that it held "too old to know"](bug-database-27.md)
- [database-28: an agent that had been replaced went on answering](bug-database-28.md)
- [database-29: swapping the table of accounts refused good payments](bug-database-29.md)
- [database-30: after a column's type changed, the agent's session refused every payment](bug-database-30.md)
- [database-31: good payments were refused because they shared a step](bug-database-31.md)
- [database-43: a confirmed hold did not stop `prune`, and a restore then lost payments](bug-database-43.md)
- [database-44: returns that failed only together held a lane for minutes, or stopped the ledger](bug-database-44.md)
- [database-45 and the rest of database-33: what confirms a read during a step](bug-database-45.md)
- [database-46: a hold that was ordered after its backup kept no earlier block](bug-database-46.md)
- [database-47: `upgrade --check` passed, `upgrade` then failed on the schema, and neither release started](bug-database-47.md)
- [database-48: a correct batch failed if its statement contained `)).*`](bug-database-48.md)
- [database-49: after a quota had deleted a step's record, its source's restore could not be adopted](bug-database-49.md)
- [Dollar quotes hid an expansion, so one call sent twice (database-50)](bug-database-50.md)
- [database-51: a listener missed the outcome of a resolved send](bug-database-51.md)
- [database-52: `prune` deleted released blocks under a hold, and a restore then created money](bug-database-52.md)
- [database-53: more forms of `(f()).*` sent twice](bug-database-53.md)
- [database-54: a batch failed in a session without `standard_conforming_strings`](bug-database-54.md)
- [database-55: a correct batch in a PL/pgSQL function failed for a literal](bug-database-55.md)
- [database-56: a step of many slow returns stopped a database's ledger for good](bug-database-56.md)
- [A replica whose execution had diverged went on voting (the second half of safety-23)](bug-diverged-replica.md)
- [governors-2, governors-8, governors-9, governors-13, clients-12: members and governors signed what they were not shown](bug-governors-2.md)
- [governors-3: a new asset stopped the lanes into a ledger whose recovery was pending](bug-governors-3.md)
- [governors-4, governors-5, governors-6, governors-21, governors-39: joins and changes of committee failed after a new trust anchor](bug-governors-4.md)
- [governors-7: a ledger that showed two histories side by side was not frozen](bug-governors-7.md)
- [governors-14: the first change of committee cut the public off from the validators](bug-governors-14.md)
- [One silent host name kept a relayer from dialling any other (governors-15)](bug-governors-15.md)
- [governors-17, governors-16: an ordinary recovery's signatures abandoned final blocks](bug-governors-17.md)
- [governors-18: another network's agent took a database's lease before it refused that database](bug-governors-18.md)
- [`up` ended when one node could not be started (governors-19)](bug-governors-19.md)
- [governors-20: a candidate with an IPv6 address listened only on IPv4](bug-governors-20.md)
- [governors-30, governors-31, governors-32: three faults in the first fix of orders](bug-governors-30.md)
- [governors-33, governors-34, governors-35, governors-36: more faults in the first fixes of plans and claims](bug-governors-33.md)
- [governors-37: a pause that others had overtaken was called "in effect"](bug-governors-37.md)
- [governors-38: `health` passed while the outgoing committee had lost its quorum](bug-governors-38.md)
- [governors-40: `committee show` said "settled" when no validator had answered](bug-governors-40.md)
- [governors-41: after a join, `up` called a network up while a founder did not answer](bug-governors-41.md)
- [governors-42: a leaver never erased a vote key that was read-only](bug-governors-42.md)
- [governors-43: a validator could not read what root had written under a strict umask](bug-governors-43.md)
- [governors-44: `committee show FILE` listed approvals that it had not verified](bug-governors-44.md)
- [governors-45, governors-46, governors-47, governors-48: a restore still created money](bug-governors-45.md)
- [governors-49: after two restores a refused payment was never refunded](bug-governors-49.md)
- [governors-50: a payment that was debited again was lost when its destination was restored too](bug-governors-50.md)
- [governors-51: a lane stood after the runbook if the backup was older than its source's recovery](bug-governors-51.md)
- [governors-52: one governor could have any account debited after a restore](bug-governors-52.md)
- [governors-53: a restored account spent again what it had paid to a ledger that did not answer](bug-governors-53.md)
- [governors-54: a lost payment that was held as a claim was listed as refused](bug-governors-54.md)
- [governors-55: a captured ledger could have one lost payment debited any number of times](bug-governors-55.md)
- [governors-56: a lost payment under a replaced committee was debited from nobody](bug-governors-56.md)
- [governors-57, governors-58, governors-60, governors-61: `recovery trust` took any plan, and none could be taken back](bug-governors-57.md)
- [governors-59: replacing one ledger's entry voided the proofs about each ledger that joined after it](bug-governors-59.md)
- [governors-62: `proof` of a transaction could replace a valid proof with a file that nobody can verify](bug-governors-62.md)
- [governors-63: a forged cap for an asset that the ledger lacked outlasted a recovery](bug-governors-63.md)
- [An adoption that skipped a restore's era passed over final payments (governors-69)](bug-governors-69.md)
- [A backup that an earlier restore had abandoned paid twice (governors-70)](bug-governors-70.md)
- [One governor could have all later refunds dropped (governors-71)](bug-governors-71.md)
- [governors-72: a payment that a lost account had spent was refunded](bug-governors-72.md)
- [A payment that was spent on a deferred lane was refunded (governors-76)](bug-governors-76.md)
- [governors-77: a recovery waited for a ledger that waited for the recovery](bug-governors-77.md)
- [governors-80 to governors-83: four gaps in the reconciliation after a restore](bug-governors-80.md)
- [governors-81: a send that the lost history had returned left after a restore](bug-governors-81.md)
- [governors-83: `limits debit` and `limits credit` passed over lines without a word](bug-governors-83.md)
- [governors-90: after an adoption that skipped a restore, new messages got lost ones' outcomes](bug-governors-90.md)
- [Three wrong answers after a restore (governors-91, governors-92, governors-93)](bug-governors-91.md)
- [governors-94 and governors-95: the restore check began before the replica had replayed its blocks](bug-governors-94.md)
- [governors-96: after every founder was restored from before a change of committee, no ledger could join](bug-governors-96.md)
- [governors-100 and clients-90: a send that was in doubt in a backup was debited twice by the next restore's runbook](bug-governors-100.md)
- [A status said that neither ledger answers, beside a healthy destination (governors-101)](bug-governors-101.md)
- [A backup older than the retention left the lanes into its ledger dead for good (known-1)](bug-known-1.md)
- [known-4: one step of an agent's wall clock stopped its outbound lanes](bug-known-4.md)
- [One flipped bit in `KEY.rotation` kept a validator down for good (known-5)](bug-known-5.md)
- [known-10: a damaged `last_signed` let an agent sign two headers for one height](bug-known-10.md)
- [known-15: one step settled any number of sends](bug-known-15.md)
- [known-16: a database took over ten seconds to come back from a crash](bug-known-16.md)
- [One caller could stop a gateway's payments (known-17)](bug-known-17.md)
- [known-18: another ledger's users filled a database's disk with messages that it refused](bug-known-18.md)
- [known-19: the items that concern an agent or a connector](bug-known-19-database.md)
- [The smaller stalls of the reference ledger and the host (known-19)](bug-known-19-ledger.md)
- [known-19: the items that concern the transport and the validator](bug-known-19-net.md)
- [known-21: after an outage, honest calls were refused as if their contract had trapped](bug-known-21.md)
- [known-22: a transfer that a connector refused held locked value for its step](bug-known-22.md)
- [known-23, in part: a forged announcement outlasted the recovery](bug-known-23-announcements.md)
- [`health` missed a validator that was stuck on one source (the second item of known-23)](bug-known-23-health.md)
- [known-23 and clients-32, in part: a stream or a client that stayed connected through a restore](bug-known-23-streams.md)
- [Three of the holes of known-24: a database's views, its connections and a connector's messages](bug-known-24-databases.md)
- [known-25: the exceptions to promise 5](bug-known-25.md)
- [Lost disks forked a ledger (ledger-1, promises-1, known-2), and a leader kept a restarted replica out (ledger-2)](bug-ledger-1.md)
- [One Byzantine replica halted its ledger with blocks that had no finality proof (ledger-3, ledger-8, stall-2)](bug-ledger-3.md)
- [Votes of a lost history halted a recovered ledger (ledger-4, ledger-31)](bug-ledger-4.md)
- [One intact replica could not restore the others (ledger-5, promises-4)](bug-ledger-5.md)
- [A narrow link was taken for a dead one in the middle of each large frame (ledger-6)](bug-ledger-6.md)
- [Damage that could be repaired halted a ledger, and a sound store was condemned (ledger-7, ledger-11, ledger-12, ledger-13)](bug-ledger-7.md)
- [View timeouts outlasted their cause (ledger-9)](bug-ledger-9.md)
- [A Byzantine replica filled its peers' disks and logs (ledger-10, ledger-14)](bug-ledger-10.md)
- [`health` advised a recovery while a running replica had every block (ledger-16)](bug-ledger-16.md)
- [A replica that had lost only its store answered from before confirmed blocks (ledger-17)](bug-ledger-17.md)
- [`--vote-without-log` reported success for a word that was thrown away (ledger-18)](bug-ledger-18.md)
- [The operator's word gave up blocks of a replica that answered (ledger-19)](bug-ledger-19.md)
- [A replica ignored the word of an operator with a strict umask (ledger-30)](bug-ledger-30.md)
- [Replacing disks during a dispute destroyed the blocks that a recovery needs (ledger-32)](bug-ledger-32.md)
- [The lost history came back after a recovery (ledger-33, ledger-34)](bug-ledger-33.md)
- [ledger-35: restored stores beside newer logs of votes halt a ledger, and nothing said why](bug-ledger-35.md)
- [A damaged certificate of a snapshot condemned the whole store (ledger-36)](bug-ledger-36.md)
- [A stranger could fill a node's disk through its log, and a full log aborted it (load-1, power-4)](bug-load-1.md)
- [A removed founder could read a closed network for ever (load-2)](bug-load-2.md)
- [`nodes stop` reported a running node as stopped (nodes-stop)](bug-nodes-stop.md)
- [The operator's word followed a symbolic link, and a waiting ledger was called overloaded](bug-operators-word.md)
- [Two wrong clocks put a ledger an hour ahead (plain-1)](bug-plain-1.md)
- [plain-4: a reader of `/v1/evidence` missed later evidence](bug-plain-4.md)
- [A gateway answered a burst of used nonces with 503 (plain-5)](bug-plain-5.md)
- [plain-6: a late payment got no receipt while its lane's backlog was full](bug-plain-6.md)
- [postgres-1, clients-2: `up` erased a live database](bug-postgres-1.md)
- [postgres-2: a repeat confirmed a payment that the standby lacked](bug-postgres-2.md)
- [postgres-3: the views showed a credit that a failover undid](bug-postgres-3.md)
- [postgres-5: an application took over the login `tidewater_app`](bug-postgres-5.md)
- [postgres-6 and database-12: one key that was not UTF-8 made every dump lose all sends](bug-postgres-6.md)
- [postgres-7: a step that took over 30 s was repeated at the same size for ever](bug-postgres-7.md)
- [postgres-8: the agent never reached the new primary](bug-postgres-8.md)
- [postgres-9: a deferred constraint refused every payment, or blocked every lane](bug-postgres-9.md)
- [postgres-10 and known-14: an error in the owner's function refused a payment, or stopped every lane](bug-postgres-10.md)
- [postgres-11: a restored dump reordered waiting sends](bug-postgres-11.md)
- [postgres-13 and database-2: the owner's code could hide that a step was not durable](bug-postgres-13.md)
- [postgres-14: an error that an application did not read held up every step](bug-postgres-14.md)
- [postgres-15 and database-7: a second `install` changed privileges](bug-postgres-15.md)
- [postgres-16: one send that never ended stopped the pruning of all records](bug-postgres-16.md)
- [postgres-17: a refund could name any send](bug-postgres-17.md)
- [postgres-18, known-7 and database-11: a repeat after or beside pruning](bug-postgres-18.md)
- [A node confirmed on top of pages that a failed sync had dropped (power-1)](bug-power-1.md)
- [Files and folders that a power cut took away (power-5, power-3)](bug-power-5.md)
- [An erased vote key came back after a failed sync (power-6)](bug-power-6.md)
- [Writing a file deleted its owner's `NAME.draft` (power-7)](bug-power-7.md)
- [A candidate could not be made again after one failed write (power-8)](bug-power-8.md)
- [A stranger could end a replica through its metrics port (power-9)](bug-power-9.md)
- [`up` still ended when its standard output was on a full disk (power-10)](bug-power-10.md)
- [Unread frames of one byte were charged a 22nd of what they held (power-11)](bug-power-11.md)
- [An upgrade had to drop every vote log (power-12)](bug-power-12.md)
- [A replica was ready without its history (promises-2), and a slow peer kept it from pruning (ledger-15)](bug-promises-2.md)
- [promises-8: a timeline named the wrong block](bug-promises-8.md)
- [A state sync dropped the acknowledged messages within the retention (promises-12)](bug-promises-12.md)
- [A replica took another replica's log of votes for its own (promises-13)](bug-promises-13.md)
- [promises-14: a lane from a newcomer was denied until its destination had the change](bug-promises-14.md)
- [promises-15: validators with empty disks confirmed a restored ledger, which then forked](bug-promises-15.md)
- [promises-16: a replica without the validators' time asked for it only every 10 s](bug-promises-16.md)
- [promises-17: a restored ledger forgot the proof of its loss, and then signed](bug-promises-17.md)
- [promises-18: replicas with empty disks testified that their ledger had accepted nothing](bug-promises-18.md)
- [promises-20: a validator that had once lost its log counted as lost for every later ledger](bug-promises-20.md)
- [promises-25: a ledger that had joined after the backup was not asked as a witness](bug-promises-25.md)
- [promises-26: a damaged log of votes passed for intact after one more restart](bug-promises-26.md)
- [A ledger whose admission was decided was said not to exist (promises-28)](bug-promises-28.md)
- [Python's `convictions` took a silent ledger for one without evidence](bug-python-convictions.md)
- [Python's client failed with an infinite patience](bug-python-patience.md)
- [safety-1: one notice crashed every replica of an honest ledger](bug-safety-1.md)
- [An adoption skipped a true payment, or applied one twice (safety-2, known-12)](bug-safety-2.md)
- [A refunded payment was proved delivered, and nothing froze (safety-3)](bug-safety-3.md)
- [A forged acknowledgement destroyed messages that were never applied (safety-4, known-9)](bug-safety-4.md)
- [A faster relayer stopped pruning, and outcomes too if it was far ahead (what was left of safety-5)](bug-safety-5.md)
- [safety-6: two honest ledgers paused each other for good](bug-safety-6.md)
- [safety-7: the monitor was blind on a lane that a recovery began](bug-safety-7.md)
- [safety-8: since joins, two conflicting certificates could name nobody](bug-safety-8.md)
- [safety-9: evidence that froze a lane was left out of the list](bug-safety-9.md)
- [safety-11: two entries under one id made a recovery impossible](bug-safety-11.md)
- [safety-12, agent-9: a ledger that had missed a change could prove no outcome on its lane to a newcomer](bug-safety-12.md)
- [An upgrade replayed old blocks under new rules (safety-20, safety-21, safety-22, safety-23, safety-25, safety-26, stall-20, governors-73)](bug-safety-20.md)
- [The second outside checker called a newcomer's contract by the name "None" (safety-24)](bug-safety-24.md)
- [Holds and skips lost payments that they should have kept (safety-37, safety-38, safety-40, safety-41, safety-42)](bug-safety-37.md)
- [A skipped finality proof hid all older blocks from `examine` (safety-43)](bug-safety-43.md)
- [The simulation was too mild to find a halted ledger](bug-simulation-absences.md)
- [The wrong sends were compared after a restore (sql-4, sql-11, sql-1)](bug-sql-4.md)
- [Commands replaced what they had not made (sql-8)](bug-sql-8.md)
- [A bad payment got a good one refused (sql-10)](bug-sql-10.md)
- [After the restore of a dump, any application could pay from any account (sql-12, use-1)](bug-sql-12.md)
- [Beside `prune`, a refused send became delivered (sql-13)](bug-sql-13.md)
- [A database signed steps that no standby had (use-2, sql-3, sql-9, lead-4, lead-3)](bug-use-2.md)
- [A connector's lost second copy was ignored (sql-2)](bug-sql-2.md)
- [A passing error inside `RAISE LOG` refused a good payment (sql-15)](bug-sql-15.md)
- [`RESET ALL` in a trigger that rejects payments stopped the agent (uclient-3)](bug-uclient-3.md)
- [A null option of `RAISE LOG` refused a good payment (uclient-5)](bug-uclient-5.md)
- [The SQLite example debited a send twice that waited in its backup (uclient-8)](bug-uclient-8.md)
- [The repeat of a delivered `send` from a chain exited with 1 (uclient-6)](bug-uclient-6.md)
- [The upgrade let applications bypass the owner's checks (uclient-4)](bug-uclient-4.md)
- [A commit's wait passed for a second copy (uclient-1, uclient-2, uclient-7)](bug-uclient-1.md)
- [A send that waited in a backup was debited twice (lead-1)](bug-lead-1.md)
- [Three faults of `pay_many` and of the upgrade that brings it](bug-sets-and-upgrade.md)
- [A validator never voted again after an empty or old disk (stall-1, stall-11)](bug-stall-1.md)
- [A source whose clock was ahead was stopped, not delayed (stall-3)](bug-stall-3.md)
- [Slow HTTP/2 frames from one peer held every lane (stall-4, stall-5, stall-7, stall-8)](bug-stall-4.md)
- [One replica held a backlog to 2 MiB/s (stall-6)](bug-stall-6.md)
- [One address stopped a relayer without a listed key (stall-9)](bug-stall-9.md)
- [A validator that slept through many joins could never learn of them (stall-12)](bug-stall-12.md)
- [Anybody could evict a relayer's accepted deliveries (stall-13)](bug-stall-13.md)
- [stall-21: a read error on one copy of `KEY.rotation` kept a validator down](bug-stall-21.md)
- [stall-22, and the rest of agreement-3: leavers still erased keys that a recovery named](bug-stall-22.md)
- [A link that was dead in one direction stopped a ledger for 20 s (stall-23)](bug-stall-23.md)
- [Two stale replicas silenced a stream for good (stall-40)](bug-stall-40.md)
- [A stranger's penalties stopped a relayer at the same address (stall-41)](bug-stall-41.md)
- [A restored destination got its lost messages back at 2 MiB/s (stall-42)](bug-stall-42.md)
- [A ledger made no block while its round trip was over two seconds (stall-43)](bug-stall-43.md)
- [A peer that served nothing delayed a state sync by eight seconds (stall-44)](bug-stall-44.md)
- [stall-50 and stall-60: a restarted leaver that no ledger served kept its key past the deadline](bug-stall-50.md)
- [store-1, ops-3: a kill during a start cost a mirrored replica its good copy](bug-store-1.md)
- [store-3: a short outage deleted all that a replica kept](bug-store-3.md)
- [store-2: a mirror's damage was copied onto the intact store](bug-store-2.md)
- [tops-11: damage to the inbox archive's last record was copied onto the mirror](bug-tops-11.md)
- [store-5: a slow mirror was called corrupt](bug-store-5.md)
- [store-9: under load the scrubber never ended a pass](bug-store-9.md)
- [ops-10, store-4: a mirror was never scrubbed](bug-ops-10.md)
- [ops-12, lead-8: `restore` failed for a joined ledger, and beside a candidate](bug-ops-12.md)
- [store-7: the scrubber and `backup` passed a zeroed sector](bug-store-7.md)
- [store-8: new disks were ready without the kept messages](bug-store-8.md)
- [tops-5: `restore` no longer helped a ledger's only, damaged store](bug-tops-5.md)
- [ops-1: `restore` replaced the newest store by an older backup](bug-ops-1.md)
- [tops-3, tops-4: `backup` still vouched for copies that were behind](bug-tops-3.md)
- [lead-2: an unmounted mirror was made again on the store's own disk](bug-lead-2.md)
- [lead-7, lead-13, use-9: `backup` judged a ledger by its local data folders alone](bug-lead-7.md)
- [ops-5, ops-6: a restored ledger took silence for proof that it had lost nothing](bug-ops-5.md)
- [ops-11: `adopt` and `limits skip` waited for each other](bug-ops-11.md)
- [ops-7: `reconcile` and `adopt` failed against a ledger of one replica](bug-ops-7.md)
- [sql-14: a quiet database that had lost its machine could not be recovered](bug-sql-14.md)
- [An unused rotation record passed for a later copy that could not be read](bug-unused-rotation-record.md)
- [`up --load` ended on a slow machine](bug-up-load.md)
- [A stranger could abort a node, or pin gigabytes in a replica or a gateway (users-1, users-3, clients-11)](bug-users-1.md)
- [One final block that no client could decode stopped every session (users-2)](bug-users-2.md)
- [Large honest transactions starved (users-4, users-6)](bug-users-4.md)
- [Large notices made a backlog drain ten times more slowly (users-5)](bug-users-5.md)
- [users-7 and known-16: lanes into a database held more than it could apply in ten seconds](bug-users-7.md)
- [users-8: one user's transfer in flight made honest payments fail for good](bug-users-8.md)
- [Queued calls delayed a drain, and calls and certificates delayed a restart (users-9, users-10, load-3)](bug-users-9.md)
- [queued-calls: at the default budget, an outage's calls could delay a payment by over ten seconds](bug-queued-calls.md)
- [A relayer on a narrow link never delivered large notices (users-20)](bug-users-20.md)
- [Five failures when keys, leaving and the EVM first met the whole suite](bug-checks-after-keys.md)
- [Tests that failed when the fixes for mirrors, upgrades and clients met](bug-checks-after-merging.md)
- [Tests that failed when the suite ran on busy cores](bug-checks-on-busy-cores.md)
- [Races in the newer scripts, found by reading](bug-races-in-new-scripts.md)
- [A command did not keep a revision that only the validators could show it](bug-unsaved-revisions.md)
- [A session without receipts, a stream that stays behind, and a measure that blamed a validator](bug-sessions-and-streams.md)
- [core-2: an invalid vote shielded an equivocator](bug-core-2.md)
- [core-4: lanes between newcomers depended on a founder](bug-core-4.md)
- [tcore-10: a restarted relayer did not find revised keys](bug-tcore-10.md)
- [core-5: a relayer's pause was charged fourfold](bug-core-5.md)
- [sql-6: no standby took over from an agent whose disk hung](bug-sql-6.md)
- [api-16: a Rust client's waiting calls stopped its other lanes (with api-17)](bug-api-16.md)
- [use-8: unread output stopped `up` from restarting nodes](bug-use-8.md)
- [examine-hangs: `recovery examine` hung if its ledger stopped](bug-examine-hangs.md)
- [lead-16: a database's keepalive options were ignored](bug-lead-16.md)
- [store-6: blocks took nearly four times `keep_bytes`](bug-store-6.md)
- [tcore-7: a starting ledger waited for one that was gone](bug-tcore-7.md)
- [Bugs that were found, and how](bugs.md)
- [A faster relayer stopped every outcome (the first half of safety-5)](faster-relayer.md)
- [tcore-5: closing a lane forgot refused payments](bug-tcore-5.md)
- [tcore-8: a gone ledger could not start again after changes of committee](bug-tcore-8.md)
- [tops-12: two damaged copies did not always repair each other](bug-tops-12.md)
- [Python and the faucet paid an address whose checksum is wrong](bug-evm-checksum.md)
- [Within one set, a failed row's key could not be used again](bug-key-of-a-failed-row.md)
- [A lane stood after a recovery and a revision of its source (open, seen once)](bug-lane-stood-once.md)
- [`backup --ledger` did not know a joined ledger's name](bug-backup-by-name.md)
- [Every known bug, and its state](open-bugs.md)
- [refused-1: Byzantine readers of an agent's store stopped a backlog](bug-refused-1.md)
- [upgrade-1: a network of `5a7d5a61` did not start after its upgrade](bug-upgrade-1.md)
- [tops-13: a dismissed refund was called refunded after an upgrade](bug-tops-13.md)
- [ops-4: a second restore barred the statements about the first](bug-ops-4.md)
- [ops-8: a claim from after the backup was paid twice](bug-ops-8.md)
- [uops-1: a refund that had been paid out was credited again (ended with the lossy restore)](bug-uops-1.md)
- [ucore-1, ucore-2: a restore repeated a contract's call to a third ledger (ended with the lossy restore)](bug-ucore-1.md)
- [uops-4: a lost credit was listed under another message's id](bug-uops-4.md)
- [vops-1: a restore kept a contract's writes without its call](bug-vops-1.md)
- [vops-3: the rest of a lost credit was listed under another message's id](bug-vops-3.md)
- [uops-2: a statement about two restores debited a payment twice](bug-uops-2.md)
- [uops-3: a second restore from one backup paid a claim twice](bug-uops-3.md)
- [ops-13: an old plan abandoned a later loss](bug-ops-13.md)
- [vops-2: a second move counted as a restore](bug-vops-2.md)
- [vops-4: an old archive with the keys passes for a move](bug-vops-4.md)
- [ucore-3: a leaver erased its key when its clock was set](bug-ucore-3.md)
- [recovery-gives-up: a recovery's commands ended at one silent read](bug-recovery-gives-up.md)
- [ufix-1: send ids were used again after a restore that lost no step](bug-ufix-1.md)
- [ufix-2: a listener missed an outcome from between a restore and its era](bug-ufix-2.md)
- [ufix-3: `RESET ALL` hid a widened column](bug-ufix-3.md)
- [ufix-4: `limits pay-out` paid an address with a wrong checksum](bug-ufix-4.md)
- [ufix-5: an `integer` column for steps overflowed after a restore](bug-ufix-5.md)
- [ufix-6: a lost message was "not yet" until its source's recovery was ordered](bug-ufix-6.md)
- [vdb-1: the stream of a killed base backup passed for a standby](bug-vdb-1.md)
- [vdb-3: `RESET ALL` let one statement pay twice](bug-vdb-3.md)
- [vdb-5: a ledger stood if its owner was `NOINHERIT`](bug-vdb-5.md)
- [clock-noise: late answers moved a ledger's time](bug-clock-noise.md)
- [wclient-4: a key that was pruned during the upgrade paid again](bug-wclient-4.md)
- [wclient-5: a snapshot from before the upgrade paid a pruned key again](bug-wclient-5.md)
- [wcore-4: one account's nonces left a snapshot that no replica could load](bug-wcore-4.md)
- [`recovery adopt` exited with 0 before the era had begun](bug-adopt-too-early.md)
- [A good payment was refused if the owner's function failed for a minute](bug-lasting-error.md)
- [A Rust `Session` and `Client::blocks` could wait for ever](bug-session-lost-message.md)
- [sql-7: a database that was restored in place took sends](bug-sql-7.md)
- [wclient-1, wclient-2: the repeat of a `send` from a chain denied its payment, or never decided](bug-wclient-1.md)
- [wclient-3: sealers without their node said "not yet" of a final message](bug-wclient-3.md)
- [wclient-6: a repeat failed if the owner's `account` raised](bug-wclient-6.md)
- [wclient-7: the upgrade replaced an owner's view of balances](bug-wclient-7.md)
- [wcore-1: after a change of keys, `limits approve` denied an executed order](bug-wcore-1.md)
- [xfix-1: a delivered call lost its writes because its onward lane had closed](bug-xfix-1.md)
- [xfix-2, xfix-5: a restore forgot that a call without an outcome had run (ended with the lossy restore)](bug-xfix-2.md)
- [xfix-3: a restored ledger waited for one that was gone](bug-xfix-3.md)
- [yclient-1: a base backup counted as the second copy under a lowered timeout](bug-yclient-1.md)
- [yclient-2: `RESET ALL` undid the connector's settings](bug-yclient-2.md)
- [yclient-3: a first pruning in a subtransaction made a database pass for a copy](bug-yclient-3.md)
- [yclient-4: nothing named a dead standby](bug-yclient-4.md)
- [`backup` and `restore` left out a joined ledger that had neither data nor markers](bug-joined-ledger-without-markers.md)
- [`restore` passed over its own ledger's unreadable folder, and failed for another's manifest](bug-restore-of-unreadable-copies.md)
- [wops-5: `backup` copied a store that was still fetching its history](bug-wops-5.md)
- [wops-7: `restore` accepted a backup that lacked part of its archives](bug-wops-7.md)
- [wops-8: `keys host` could not be repeated after a kill or a full disk](bug-wops-8.md)
- [wops-9: `nodes start` said "running" of a node that ended at once](bug-wops-9.md)
- [xfix-4: `restore` left out a joined ledger whose backup had no admission](bug-xfix-4.md)
- [`health` and `status` trusted their caller's clock](bug-callers-clock.md)
- [sweep-1: a backup that was lent to a repair cost it the later inbox records](bug-sweep-1.md)
- [sweep-2: a lone store's lost oldest file passed for pruning](bug-sweep-2.md)
- [tf-1: `restore` exited with 0 and left a ledger's only store damaged](bug-tf-1.md)
- [wcore-3: a new disk did not find nodes that had moved and changed their keys](bug-wcore-3.md)
- [wops-6: one damaged block made a repair delete the older ones](bug-wops-6.md)
- [yclient-5: a ledger stood if the agent's role was `NOINHERIT` too](bug-yclient-5.md)
- [yclient-6: a base backup under a standby's name confirms a send](bug-yclient-6.md)
- [ycore-1: a refused call ran after a restore (ended with the lossy restore)](bug-ycore-1.md)
- [ycore-2: a delivered call trapped after a restore (ended with the lossy restore)](bug-ycore-2.md)
- [ycore-3: a gone ledger ended a restored one's refunds](bug-ycore-3.md)
- [yops-1 to yops-3: three ways past the guard against paying a claim twice](bug-yops-1.md)
- [yops-4: no recovery after every ledger's restore, once the founding validators had left](bug-yops-4.md)
- [lead-21: `balance` failed while an asset joined](bug-lead-21.md)
- [aclient-1: after a revision, an account that the owner's function rejected could pay](bug-aclient-1.md)
- [acore-1, acore-2: after a restore, a call was taken to have run on another's record](bug-acore-1.md)
- [acore-3, acore-4: a call's second run after a restore differs from its first (open)](bug-acore-3.md)
- [aops-1, aops-2: a damaged mirror's repair collided with the backup, or did not use it](bug-aops-1.md)
- [aops-3: a candidate that lost its number failed its host's backups](bug-aops-3.md)
- [A lost account's debt was never collected if it came after the pay-out of its claim](bug-late-debt.md)
- [lead-12: `backup` and `restore` failed on a mount point](bug-lead-12.md)
- [ops-14: `health` said that history reached further than a peer's payments](bug-ops-14.md)
- [The SQLite example could not pay most accounts of an EVM chain](bug-sqlite-addresses.md)
- [zclient-1: after a restore, the quota of refused messages deleted nothing](bug-zclient-1.md)
- [zclient-2: a revision took a database whose files were once moved for a copy](bug-zclient-2.md)
- [zops-4: a mirror did not repair the files from before a gap](bug-zops-4.md)
- [aclient-3: a template's copy from before revision 1 takes sends](bug-aclient-3.md)
- [aclient-2: a chain with a slow node gets 503 for every denial](bug-aclient-2.md)
- [acore-5: one equivocating replica makes its honest peers say that they cannot keep up](bug-acore-5.md)
- [aops-4: a repair does not end although its replica is ready](bug-aops-4.md)
- [A step of a running replica's clock goes unnoticed](a-clock-step-goes-unnoticed.md)
- [The audit called an unanswered payment "not sent"](audit-called-an-unanswered-payment-unsent.md)
- [A verified backup had no receipts for some blocks](backup-without-receipts.md)
- [A stream of decoys could evict a reported forgery from the monitor](bug-decoys-evict-a-reported-forgery.md)
- [A send during a replay failed with `unique_violation`](bug-duplicate-id-during-a-replay.md)
- [`recovery examine` left out a forgery before a gap, and one validator could lower the margin](bug-examine-before-a-gap.md)
- [A payment to an IBAN on an EVM chain was delivered to nobody](bug-iban-on-a-chain.md)
- [Two received payments had one id](bug-received-without-era.md)
- [A lying gateway gave Python a receipt that an adoption had replaced](bug-replaced-receipt.md)
- [After a change of keys, a served receipt needed more than genesis, and retired keys could convict](bug-served-without-keys.md)
- [A lookup by key took over a second under PostgreSQL's defaults](bug-slow-lookups-in-views.md)
- [`status` called a message applied without saying that its source had not confirmed it](bug-unconfirmed-by-source.md)
- [A closed lane's claim and its transfer were both paid](closed-lanes-claim-paid-twice.md)
- [The explorer looked healthier than `health`](explorer-looked-healthier-than-health.md)
- [The losers of a race for nonces waited for two minutes](losers-of-a-race-waited-for-minutes.md)
- [A decision of a fork's abandoned branch halts the ledger (open)](abandoned-decision-halts.md)
- [A store took the loss of its oldest file for pruning](lost-file-passed-for-pruning.md)
- [A newcomer waited for a ledger that was gone before it joined](newcomer-waits-for-a-gone-ledger.md)
- [A refused payment looked paid](refused-payment-looked-paid.md)
- [Room was shown that the asset's home refused](room-that-the-home-refused.md)
- [A signed pay-out never expired](signed-order-never-expires.md)
- [A slow chain's node made the gateway give 503](slow-chain-node-gave-503.md)
- [A send stayed without an outcome, or kept a wrong one](bug-send-without-an-outcome.md)
- [A skipped nonce failed the test of clients that share an account](a-skipped-nonce-failed-a-test.md)
- [A search for revised keys read endless changes of committee](a-search-for-keys-reads-endless-changes.md)
- [A crash between a step's commit and its showing failed two tests](a-crash-between-commit-and-show-failed-two-tests.md)
- [A partial pay-out made a succession leave out the wrong transfer](a-partial-pay-out-shifted-claims.md)
- [A succession's exact totals hid wrong balances](a-succession-hid-what-it-could-not-know.md)
- [A successor debited the wrong account](a-succession-trusted-a-copy-of-another-history.md)
- [An EVM ledger executed an order after its deadline](bug-expired-order-on-a-chain.md)
- [One Byzantine replica could stall the collection of missing proofs for hours](missing-proofs-wait-for-a-liar.md)
- [The SQLite example answered with another payment's id](sqlite-example-mistook-a-payment-for-a-repeat.md)
- [An operator's word went unrecorded, and `vouch` reported a start that had not happened](word-kept-out-of-the-chain.md)
- [What still grows without a bound, and why (open)](what-still-grows.md)
- [A sweep of damage to a store, its mirror and a backup](damage-sweep.md)
- [After a fork's recovery, a reader missed payments and a payment got another's receipt](answers-after-a-forks-recovery.md)
- [A valid contract of many short functions was refused](bug-short-functions.md)
- [`ledger succeed` refused to run while no ledger knew of a newcomer](a-succession-missed-a-newcomer.md)
- [A stream skipped the receipt of a reopened number](a-stream-skipped-a-reopened-number.md)
- [Python took a receipt of an abandoned branch](python-takes-a-receipt-of-an-abandoned-branch.md)
- [An abandoned payment's id named a later payment](an-abandoned-payments-id-names-a-later-one.md)
- [The repeat of a lost payment got 503 for good](a-lost-nonce-got-503-for-good.md)
- [A send that the gate overtook failed with an undocumented state](send-overtaken-by-the-gate.md)
- [A replay changed a payment's date](a-replay-changed-a-payments-date.md)
- [The audit gave up on replicas that were still backfilling](audit-gave-up-on-a-backfill.md)
- [A test's false word was taken before the next checkpoint](a-word-was-taken-before-the-next-checkpoint.md)
- [A payment to a lost ledger stayed `pending` for good](a-closed-lanes-payment-stayed-pending.md)
- [The conversion of a damaged archive keeps its loss, unannounced (open)](a-conversion-keeps-old-damage.md)
- [A database's account `0x…` had an empty statement, and `Müller` was hex in a CSV](a-databases-account-0x-had-an-empty-statement.md)
- [A step whose sync had failed never reached the journal's disk](a-failed-sync-voided-a-step-of-the-journal.md)
- [A list of hosts led to another server, ended the agent, or hung](a-list-of-hosts-went-wrong.md)
- [A local chain that was stopped under load came back broken](a-local-chain-was-saved-in-mid-block.md)
- [A local server with Debian's default `ssl = on` is refused (open)](a-local-server-with-ssl-is-refused.md)
- [A login paid from another's account](a-login-paid-from-anothers-account.md)
- [One cent with a long reference stopped the payee bank's webhook for good](a-long-reference-stopped-a-webhook.md)
- [After a journal was lost, nothing asked for a new backup](a-lost-journal-was-no-gap.md)
- [An account with a mistyped ledger has an empty, complete statement (open)](a-mistyped-ledger-has-an-empty-statement.md)
- [A network that a power cut had stopped could not be moved](a-move-after-a-power-cut-ended-a-ledger.md)
- [Moving a stopped network ended every database in it](a-move-ended-every-database.md)
- [A pay-out has no row in a statement, and no event (open)](a-pay-out-reaches-no-statement.md)
- [After a restart, a payment takes effect after its deadline](a-payment-is-dated-before-an-outage.md)
- [`health` passes for a halted chain whose clock is fast](a-fast-chains-halt-goes-unnoticed.md)
- [A planted bug's panic was printed like a failure](a-planted-panic-looked-like-a-failure.md)
- [After a peer's recovery, every earlier row had another `message`](a-recovery-renamed-earlier-rows.md)
- [A spreadsheet turns the reference "March 2027" into a date (open)](a-reference-becomes-a-date.md)
- [A refund that arrived during a database's restore never reached its sender](a-refund-during-a-restore-went-to-suspense.md)
- [`limits pay-out` called a refused transfer credited](a-refused-transfer-was-called-credited.md)
- [A released migration was edited](a-released-migration-was-edited.md)
- [A replay respelled an address, and its repeat was "a different send"](a-replay-respelled-an-address.md)
- [After a restart, an archive posted 12.50 CHF as `1250`, and answered a retired key](a-restart-forgot-assets-and-revisions.md)
- [A restored SQLite example let an account spend its value twice](a-restored-sqlite-example-spent-twice.md)
- [A second succession paid one payment twice, and lost another](a-second-succession-paid-twice.md)
- [Any user can make a ledger wait for one that is gone](a-send-to-a-gone-ledger-stops-its-source.md)
- [A chain whose clock is over a minute slow takes nothing from a busy source](a-slow-chain-takes-nothing-from-a-busy-source.md)
- [A standby agent that had missed a revision called the store damaged](a-standby-that-missed-a-revision.md)
- [A distant replica of a large ledger never catches up](a-state-sync-outlasts-its-snapshot.md)
- [A lane that a chain's owner has stopped is shown nowhere](a-stopped-lane-is-shown-nowhere.md)
- [A database's successor opened without an asset that joined after the backup](a-successor-dropped-a-later-asset.md)
- [A successor without `accounts-N.opening` started with every balance at 0](a-successor-opened-without-its-balances.md)
- [A test passed although a node had panicked](a-test-passed-although-a-node-had-panicked.md)
- [A sealer stops for good at a block whose bloom lacks its logs](a-wrong-bloom-stops-a-sealer.md)
- [A wrong clock makes `health` pass for a halted chain, or a lane that stands](a-wrong-clock-passes-for-slow-finality.md)
- [An agent could give itself its operator's word](an-agent-gave-itself-the-word.md)
- [An agent could take the lease from a replay](an-agent-interrupted-a-replay.md)
- [The archive's new store needed room that it had no right to](an-archives-repair-needed-room.md)
- [A successor that `42474383` made still opens at 0 without its file (open)](an-earlier-successor-has-no-digest.md)
- [A standby agent of `42474383` cannot take over from a new one (open)](an-old-standby-cannot-take-over.md)
- [An outage left a gap for good, while two other copies had the records](an-outage-left-a-gap-for-good.md)
- [A credit that the books lacked was listed and posted as delivered](an-unposted-credit-was-called-delivered.md)
- [During an upgrade no statement worked, and afterwards no saved cursor](an-upgrade-voided-cursors-and-statements.md)
- [Damage to an archive gave a complete statement that lacked payments](archive-damage-hid-payments.md)
- [A power cut, a failed sync or an early kill lost an archive](archive-lost-in-a-power-cut.md)
- [Credits could not be spent on a cloned server](credits-were-unspendable-on-a-clone.md)
- [Behind a plain reverse proxy, a statement that was cut short looked whole](cut-download-looked-whole.md)
- [One damaged bit in an agent's journal voided the later steps, unnoticed](damage-in-the-journal-went-unnoticed.md)
- [The agent's dead sessions locked it out of its database](dead-sessions-locked-the-agent-out.md)
- [A ledger that had stalled executed an order that had expired meanwhile](expired-order-after-a-stall.md)
- [The explorer denied payments, showed old figures, and paid twice](explorer-denied-payments-and-showed-old-figures.md)
- [With under 2 GiB free, a network archived nothing, and no command said so](health-knew-no-archive.md)
- [`health` missed the sends that queued in a database](health-missed-sends-that-queued.md)
- [Idle lanes kept their shares of a step](idle-lanes-kept-their-shares.md)
- [A mistyped filter gave the whole ledger, and `london/7` an empty statement](mistyped-filter-gave-the-whole-ledger.md)
- [After a succession, `backup` failed or called nothing verified](no-backup-after-a-succession.md)
- [One id for two payments](one-id-for-two-payments.md)
- [Payments skipped the owner's check, and its trigger saw a wrong total](payments-skipped-the-owners-check.md)
- [Behind a plain reverse proxy, anybody read a private ledger's statement](private-ledger-behind-a-proxy.md)
- [A proof lacked an outcome that its destination had given](proof-lacked-a-known-outcome.md)
- [`journal` named a step that a standby's backup lacks](pruning-advice-for-a-standbys-backup.md)
- [After a change of keys, Python called true proofs false](python-called-true-proofs-false-after-new-keys.md)
- [Python said "not yet" for an applied payment when its gateway hung](python-said-not-yet-for-a-silent-gateway.md)
- [Python took a receipt whose own block had reopened its numbers](python-took-a-receipt-that-its-own-block-reopened.md)
- [Requests to a chain's node have no `User-Agent` (open)](requests-to-a-chain-have-no-user-agent.md)
- [A common reader of the stream lost receipts when it reconnected](standard-reader-lost-receipts.md)
- [While a destination was down, an unlisted key's `status` was answered](stranger-was-answered-during-an-outage.md)
- [The harness cannot play or judge a real loss of power (open)](the-harness-cannot-judge-a-loss-of-power.md)
- [`upgrade` waited for a database that had exited](upgrade-waits-for-a-database.md)
- [A listener can miss a credit that a replay posts (open)](a-listener-missed-a-replayed-credit.md)
- [A pay-out was shown under a payment's id](a-pay-out-had-a-payments-id.md)
- [A replay credits whoever has a lost account's number (open)](a-replay-credits-a-reused-account.md)
- [Two agents backed off past the end of an outage](agents-backed-off-past-an-outage.md)
- [An owner could not close a busy account](an-owner-could-not-close-a-busy-account.md)
- [A read-only folder of keys passed `upgrade --check`](read-only-keys-passed-the-upgrade.md)
- [`restore` said "has lost nothing" of a mirror that had been given up](restore-trusted-a-mirror-that-was-given-up.md)
- [A ledger that was marked as gone while down waits for validators that were removed](a-dead-ledger-waits-for-removed-validators.md)
- [One lowered share of disk deadlocks two honest ledgers](a-lowered-share-deadlocks-two-lanes.md)
- [Three edges of an agent's journal](three-edges-of-the-journal.md)
- [A payment whose refund was in a gap was listed as not refunded](a-refund-in-a-gap-looked-unpaid.md)
- [A test of the browser repeated its set-up up to ten times](the-browsers-stalled-ledger-was-set-up-ten-times.md)
