# Bugs that were found, and how

| bug | found by | fix |
| --- | --- | --- |
| With 13 twins and a forked source, a bare handover of one branch and later checkpoints of the other can both be certified. They do not conflict | the simulation, 4 seeds in 12,800 | each header holds a trail of its checkpoints' blocks, as one more lane ([simulation.md](../decisions/simulation.md)) |
| A validator that was led onto another branch of a forked ledger made no evidence of it, and a relayer only by luck | reading, while writing the first test of a fork on real processes | a sentry compares the two trails ([evidence.md](../decisions/evidence.md)) |
| A replica that started from a snapshot with no block after it took that block's height for its view, so a liar could renew its wait with each old decision between the two | a second reading of the rule for joining | it reads the view from the block. No test plays that liar |
| A wiped replica began to answer when it had executed the block with its greeting, but showed its newest *sealed* block, which on a starved machine was 17 blocks older than one that it had shown before the wipe | the outside checker, once in eight small runs | it shows nothing until sealing has reached what it knew to be final when it joined |
| A leader that gave two replicas one block and the third another halted its ledger for good. The two executed the block and forgot it, so they did not answer when asked for it; with two signatures it had no finality proof, so catching up could not fetch it either | the first run of the `equivocate` replica, within a second or two | a block that is asked for is served from the store |
| A recovery applied again every true message after the first forgery, and so minted their value twice | working out what to show the governors | an adoption lists the displaced runs ([recovery.md](../decisions/recovery.md)) |
| Forged messages acknowledged the true ones that they displaced, so the source could prune those ten minutes later, and a recovery would then wait for them for ever | reading the pruning rule beside the recovery's | a disputed ledger keeps everything a day longer |
| A replica answered the second half of a conflict with "already applied", unread | reading the door against the rule that whoever sees a conflict makes evidence | a certificate that clashes with a known one is checked, however stale |
| A lying replica could alter the bodies in an old block that a relayer fetched as an exhibit, since a block's digest covers them only through their proofs | writing the comparison of applied and sent messages | the client checks each delivery's proof |
| One member's invalid approval in a proposal's file made the whole quorum's fail, and no error said whose | writing `committee approve` | each approver drops the invalid ones |
| A replica that had executed a block without its finality proof waited for that proof for ever if its peers had pruned it. It went on executing, and so never looked behind enough to restore | the simulation: 14 of its first 200 seeds, with a retention of a second or none | it does without the proof of a block that is older than the retention, once a later one has its own |
| A replica that had done without such a proof answered "not yet" for that block until it was pruned, and its stream of blocks broke there | diagnostic runs of a test of damaged disks, on a starved machine | the answer is "too old", and a stream begins after the gap |
| A replica that restored from a snapshot could leap over the block that carried its greeting. The peers carry a greeting once, so it never voted or answered again while the ledger could do without it | the simulation: 7 of 400 seeds | it greets anew after a restore |
| With only 13 twins, both branches of a forked source got certificates after a handover. A newcomer had signed nothing that tied it to the branch which the old committee chose, and could be the other's 27th | the simulation: 8 of 150 forks, once newcomers were placed on either side | a newcomer signs only what continues the certified handover |
| When a whole ledger restarted, no replica could show a decision yet, so an empty or stale journal passed for current and its replica contradicted old votes | the simulation: seeds 522 and 746 | the journal is also held against the newest executed block |
| A snapshot was synced and the finality proof of its block was not. A power cut across the ledger then lost that proof on every replica that had the snapshot, as replay starts after it; one that was a block behind waited for ever, and two halted the ledger | the simulation: 15 of 12,800 seeds, none of them among the first 1,200 | a snapshot syncs the seals first |
| A contract with code after its function's last `end` tripped an assertion in wasmi's translator, which sees each operator before the validator does. Anybody could have stopped a ledger that was built with debug assertions; a release build has no such assertion | the `books` fuzz target, in its first two minutes | a module is validated whole before it is translated |
| A client hung for good on its seventeenth transaction to a ledger. Each sending opened a stream, whose request body outlived it inside the connection, and a replica allows sixteen | the HTTP fuzzer, and the Python client's tests | a queue that is dropped ends its stream |
| One relayer could alter the addresses in the handover that it carried, since no certificate covers them. After a second rotation nobody dialled the outgoing validators whom that ledger still needed, and it stalled for good | review: asking what a handover holds that nobody signs | the ordering ledger's addresses are dialled too, and are taken only from f + 1 replicas |
| A lying replica could answer `Handovers` with 64 MiB of committees, which validators decoded, key by key, on the thread that votes | review: asking who decodes keys, and where | what f + 1 replicas list is read, and a few small items more ([strangers.md](../decisions/strangers.md)) |
| A leader's frame of committees was decoded on the task that routes all peers' votes. Its block could also be too large ever to be sent with its proof to a replica that catches up | review, and a list of known holes | keys are decoded on that peer's threads; a block's bytes are limited |
| Two bytes of protobuf became 32 in memory, for every item of every list, before any count was checked | a list of known holes | one codec counts the fields first |
| Strangers could fill the budget for submissions and keep a new relayer out. A connection that had once brought something true was not counted at all | a list of known holes, and review | what is in hand goes on the connection's ration |
| A stranger's delivery of millions of empty messages was hashed before its certificate was checked, and evidence that was on record could be replayed on the honest relayers' threads | review of the door | the certificate first; evidence waits with strangers |
| A flood of reads took the threads that answer validators | a list of known holes | more desks, at which addresses take turns |
| A lying replica could fill the relayer's watch with false certificates, and a leader could make honest replicas report them | a list of known holes, and review | credit for lone reports; only certificates that verified are reported |
| A forged acknowledgement left no entry, so a relayer that was away never saw it, and the source pruned messages that were never delivered | a list of known holes | the entry `Acknowledged` |
| A full disk under the journal of votes made the engine panic, and the replica's last word was "a part has stopped" | a real replica under a limit on file sizes | the journal reports its own failure, and refuses every later sync |
| A genesis with more of an asset than one balance holds was accepted, and there a true refund could be cut short | review of the claim that only forged value fills a balance | such a description is refused |
| After a restart a store found recent blocks by digest only if they lay in its newest file. Two replicas that had executed two blocks without a finality proof could then not give the first to the third, and the ledger halted | the simulation: 1 of 12,800 seeds, with files of 2 KiB | a start reads back as far as blocks count as recent |
| A client took back invalid transactions from a censor one at a time, seconds apart, if nothing valid followed them. Only a final transaction counted as overtaking, so the ledger looked stalled | a random scenario, 1 of 56 ([fault-campaign.md](../measurements/fault-campaign.md)) | a replica that ignored a probe which the others turn away loses all that it holds |
| A ledger whose replicas had started with fast clocks halted when they were put right. No block may be earlier than its parent, so each looked as if it came from the future | separate machines, with four clocks 5 minutes fast ([the earlier runs](../measurements/machines-with-rotating-leaders.md)) | a block that is no later than its parent is always timely |
| A replica a few blocks behind turned away the chunks of a backlog that a peer had granted, and nobody brought them again | separate machines: a drain made exactly three full blocks every 500 ms, on idle disks | deliveries are held three times as far ahead as they are granted. Alone, that only took 24.5 s to 21 s |
| A replica that lagged took an acknowledgement of messages that it had yet to send for a lie, and made that honest relayer's connection queue with the liars' for good | the same drain: the two replicas that lagged were the two that had counted `NeverSent` | that refusal is untimely, not false. With both fixes, 18 s became 9.5 s |
| On a full disk, a thread that found the store already stopped could report first, and the replica ended without naming the file or the cause | separate machines: two of four stops | the store repeats its first failure in every later refusal |
| A leader could put a copy of a delivery, under false signatures, before the true one. Execution skipped it, but `Lookup` gave its certificate, so nobody could get a proof of those messages | reading three versions of one rule side by side | where a block offers a choice of certificates, they are verified |
| A lying validator could fill the memory of a relayer that borrowed certificates, with stale ones of ever new epochs | reading for what grows | an unknown epoch ends the stream before anything is remembered |
| A lying validator could answer a relayer's visit with 4 MiB of committees as evidence, which were decoded, key by key, on a thread that the courier shares | reading for who decodes keys | they are decoded on another thread, and only about as many as the known handovers hold |
| One replica could halt its ledger with small frames. False signatures filled the queue that all peers' signatures share, so the true ones were dropped; and the engine reads no vote while a certificate waits | reading which queues the peers share. The first was then reproduced, and the second only read | each peer pays a toll in time at each queue |
| One lying replica could keep every transaction out of its ledger, until 1,024 waited. It greeted without end, so the others hurried through their turns and each beat fell in its own. There it cut with an empty block, and the others put transactions only in blocks that cut | review of the faster live path, then a test | a transaction that has waited two beats goes in any block |
| By the same hurrying, a liar that did *not* cut stopped all checkpoints, as the next leader took that beat for served | the same review, then a test | a leader looks at the last block that cut, not at the parent |
| A peer's gossip of one transaction 192 times over took one place in its share of the pool, and cost 192 signature checks before a block that held it could be executed | the same review | copies are dropped before they are bundled |
| A validator whose publishing task panicked went on running and never voted again, in a build that unwinds | the same review | it stops |
| One replica could stall its ledger with frames of 64 MiB. They were read and decoded on the thread that carries all votes, and 256 of them could wait in one inbox | a list of known holes, then the `flood` replica | turns on that thread, a place in the line and a share of memory for each peer ([floods.md](../decisions/floods.md)) |
| One small transaction kept the whole frame that it came in alive, outside any share of the pool. A peer could also make the ordering thread encode a large block hundreds of times a second | reading for what a large frame leaves behind | the frame counts against its sender for as long as it lives; blocks are encoded on the asker's threads |
| After a fork, a validator or relayer that held the losing branch's handover never heard of the decree for that epoch. A validator that had signed for the displaced committee would not have signed for the decreed one even after a restart | a list of known holes; the second while writing its test | every answer holds the last decree, which displaces the other branch ([recovery.md](../decisions/recovery.md)) |
| Two replicas that forked their ledger could lead every honest validator onto the second branch, and so have it named, by saying that the proofs were pruned, or by waiting until they were | working out what a known limit could cost | it takes a quorum, and a validator that has proved the fork waits ([simulation.md](../decisions/simulation.md)) |
| A flooder that had used up its turns could keep every peer out of the inbox. The one slot went to the first in line, and stayed with it for as long as it was made to wait | review of those turns | a slot for each replica |
| A strained leader that let a beat pass took its ledger for idle, so unless another transaction woke it, those that it held waited up to 123 ms beyond the next cut | review of the longer stride | it looks again when that cut is due |
| On a ledger that was seconds behind, a session sent up to 69% of its transactions again | the load's count of resendings, then reading | in part: [the probe is the newest](../decisions/client.md#a-probe-that-answered-itself), but [a starved ledger still gets up to a third twice](../measurements/throughput.md#what-is-left) |
| One replica with a slow disk held a whole backlog to its pace, by granting chunks that were long applied | one drain of 28 s on separate machines, and its blocks' times | [a replica that is behind sends claims on](../decisions/backlog.md#a-slow-replica-at-the-meeting-place) |
| After a recovery, the gateway could give a forgery's acknowledgement as that of the message which it had displaced | the outside checker, at `34748fb` | an acknowledgement counts only if it was certified at or after the block that applied the message |

## Tests that were changed

A fault test that fails is answered by a change to the system. Where the test was changed instead, somebody who had not written
the change read it, and asked whether the old test was wrong and the new one as strict.

**A second excuse for a lost vote (`d080aab`): rejected, and the system changed.** It let a replica on another disk contradict itself
in an open view if any peer had restarted since the vote, however long ago, and whether or not the ledger needed that replica. The old rule
can be met. What broke it was a short cut: a replica voted at once if too few peers said that they were voting. Now only a ledger with no
block yet starts at once, and a restart of a whole ledger takes 0.9 s longer. The gain is small, since waiting does not show what nobody
remembers ([ledger-engine.md](../decisions/ledger-engine.md)). But the referee can again tell a replica that gave its ledger a chance from one that did not.

**The first excuse, "it waited in vain": kept.** The design allows it, and no system can do without it. It is wider than its name:
the referee sees 0.9 s between the start and the first vote, not why they passed, and it covers settled views too, since an engine
that is shown no decision begins at the first view. It never applies to a vote that the same disk holds. The referee still forbids two final
headers at a height, and now also that an honest replica signs two, on whichever disks.

**Thirteen twins (`adb3f3a`): right to change, but weaker; made strict.** The old check took a trunk's checkpoint for a branch's, and
demanded that the left branch wins, which nothing promises. The new one counted a branch only if its lane had grown, so a bare handover on
one branch beside a certificate on the other would have passed. A handover now counts, and no two certificates of an epoch may clash in any way.

**Evidence that a ledger makes itself (`73fd526`): accepted.** The promise is that the guilty are named and the lane freezes, not that a
relayer is first. Both are still required, and a ledger's evidence is now also held to naming nobody honest. That a relayer finds a
forgery alone is shown by `a_forgery_at_a_height_that_no_honest_certificate_has_is_found`.

**Headers in answers (`3762810`): accepted.** They come from a replica's own store or books, at or below its tip, and never
from an attacker. Each is one more header that must be the only one at its height.

**The light client's fuzzer (`d07edab`): accepted.** "A run ends at the new cursor" became false when the cursor began to leap over what a
recovery leaves settled. The fuzzer now keeps its own set of applied numbers: a run starts at the cursor, repeats none, and after every step
the cursor is the first one missing. With no recovery that implies the old assertion. The vectors' destination stops where `books` does.

**Two traitors named, not three (`0661c09`): right to change, but weaker; made strict.** Two certificates of three in four need share
only two signers, so the old test could fail on true evidence. But "at least two" would pass a verifier that dropped a culprit. The test now
reads the signers from the exported file, and requires exactly the traitors who signed both sides, and at least two.

**The recovery test's forgery kept to one lane (`526afca`): accepted.** It failed once, and then stuck in one of six copies run side by side.
The forgery had lengthened every lane, so the true certificate that came next showed an idle lane shrinking, and the replica could rightly freeze
before it applied that delivery. No assertion or limit changed. The new forgery is harder to find, since sizes no longer give it away, and
another test still requires a replica to freeze with no relayer running.

**The checker takes an announced block as final (check 1): accepted.** What makes a block final is its proof, not that the checker had fetched it
before a play was cut short. Check 6 verifies the proof of every announcement, and the checkpoint must still equal that header's. The doctored record
`a_certified_block_was_never_final` has neither block nor announcement, and must be caught. A play that is cut short still fails check 17.

**The checker repeats an operator's command (check 20): accepted.** Every try is recorded, and any that fails is a violation, so no run passes
by a repeat. The play only goes on to show more. This change and the last are older than the checker's first commit, so they were judged by the code as it stands.

**Acknowledgements in check 7 (`d29d7d7`): accepted.** A replica's count was compared with the destination's last header, and only if the play ended.
Now each recorded acknowledgement is compared with the header at its own certified height, which also catches one that came early.
The count in a `Status` answer is no longer read.

**The three that were made strict (`96e7e34`, `722469a`, `edbbba4`): read again, and accepted.** Each only adds a demand or takes away an excuse.

**A test for the censor (`2411637`): nothing to judge.** It adds one, and changes none.

**The changes to joining (`edbbba4`, `626ff18`) were read too, and not run.** The first lengthens waits, except on a ledger that has no block,
and the second only withholds answers. Voting, sealing and catching up do not wait for the tip, so honest replicas that restart together do not wait for
each other in a circle. The reading found one way for a liar to delay them: the wait begins anew at each newer decision, even one far behind the executed
blocks, so at `626ff18` a replica that doles out old decisions can prolong the restart of a whole ledger.
The wait now begins anew only at a decision beyond the executed blocks; that change has no test of its own. The same reading suspected that a ledger
which restarts as a whole might cut no fresh checkpoint, since its replicas withdrew their greetings on joining. Each now carries its own.

**Blocks sealed before a tip (`12ccf33`, seed 3822): accepted, by reading alone.** The old referee was wrong: it could not audit a block that every
replica pruned before showing a tip, and so called a transaction that the ledger had taken missing. Each block still gets the same audit in the same order,
the headers newly shown come from under a replica's own finality proof and must be the only ones at their heights, and "has caught up" still asks for a real tip.
The fork story's condition is the same with a fuller message, so the four seeds that were then open still failed it.

**The two fixes to joining (`f8e7808`) were read, and not run: safe, with one gap in liveness.** A replica still waits its full patience, and it
proposes its own greeting only once it votes, so that greeting cannot admit it; its blocks stay within the voters' limit on greetings.
But a replica that starts from a snapshot with no block after it knows only that block's height, not its view. There a liar can still renew the wait
with each old decision whose view lies between the two, which delays the restart of a whole ledger and harms no answer.
It has since been given the view, from the block itself.

**The real journal in the simulation and the ledger's tests (`e25b6fc`): right to change, but weaker; made strict.** The runtime's storage was
not what a replica runs, and never failed. But the journal was put on the store's disk. A disk that fails after up to eleven operations then often failed
in the journal, which takes two in each view, and so less often inside a commit or a snapshot; and opening the journal synced the store's folder, which could hide
a sync that the store forgot. The journal now has a disk of its own. The store's faults are drawn as before, and the journal's come on top, twice in a storm.
No limit or rule of the referee's changed. Both halves of the journal's promise have a planted bug, and each is caught within the first twenty seeds.

**The journal's promise (`e25b6fc`) was read against the engine's source: it holds.** It rests on four things there, which a newer engine must be read for again.
A vote for a block is made only after `propose` or `verify` has answered, never from a certificate, and `prepare` declines by default, so silence covers them all.
The engine writes a vote before it sends it. Its actors share one thread, so no certificate can hold a vote whose sync is under way. And it prunes only behind a finalization that it
has written, so the newest view on disk never falls. What was given up: a stale disk is noticed one view later than before, if all that the peers remember is a vote for a block.

**The journal's own disk (`aa9302d`): read again, by reading alone, and accepted.** The store's faults are drawn from the same choices as before, a restart
treats both disks alike, and the storms must now show a failing journal too. Holding certificates back for the next urgent frame only makes the network worse.
The extra draws change what each seed plays, so an old seed in `failed-seeds.txt` is no longer the very story that failed.

**Leaving out the trail (`d794337`): right to change, but weaker in the referee; made strict.** The trail is never delivered, so the drain and the audit
cannot wait for it, and the checker must not count it as load. They still hold every other lane to all that they did, and the checker now demands that the trail
grows by one at each checkpoint and at no other block. But the referee dropped whatever a ledger put on its lane to itself, where a stray message had been a failure.
It now requires exactly the block's digest there at a checkpoint, and nothing otherwise. The four seeds that were open are played again.

**A certificate on each branch (`a7d0b73`): accepted.** Whatever counted for a branch still does, and now also any checkpoint that one honest replica holds and the other does not.

**The ledger's rig (`78a8375`, `cb92abf`): nothing to judge.** The flood and the tampering are off unless a new test turns them on. The journal's separate disk loses power with the store's.

**A 503 in the browser (`e636b31`): right to change, but weaker; made strict.** The gateway promises a 503 while a ledger cannot finalize, so the old test was
wrong. But the excuse covered every claim. It now covers only the one that stalls a ledger.

**The rest since `69f99aa`: accepted, by reading alone.** The checker signs and verifies the new form of a transaction's signature (`d12d59f`). A simulated replica
takes deliveries before it has a tip, as a real one does (`76f40e3`). The test of a stuck message names more causes, and matches a reason by its words rather than
whole, with the same count and names (`0a740c9`). A clock's error no longer widens for fewer than ten slow readings (`bc18c73`), which bears on a report's figures and on no promise.
The others rename or move code.

**Those two tightenings (`5f4c243`): read by somebody else, and accepted.** Each only adds a way to fail. The other lanes' messages are counted as before.

**The checker's checks 21 to 24 (`e410a72`): right, but each weaker than its promise; made strict.** They were read by somebody who had written
neither them nor the system, from the documents alone. That commit's other changes loosen nothing.

- Check 21 recomputed no digest of a block that held a submission, so for those the parent, the time and the deliveries were only a replica's word.
  It now recomputes all, and holds a block's height and outcomes to it too.
- Check 22 believed `is_checkpoint`. It now demands a checkpoint exactly when the rule gives one. The offer of a ledger's own trail could fail to be made
  and nobody would know, as could any other trick of check 8: at full size each must now have been refused.
- Checks 23 and 24 passed a play in which nothing was asked, a timeline in any order, a rejection told as accepted, any body, any bytes as a receipt, and any time up to the present
  for an unsigned step. They asked only about the first message of a span, and never about a refund. A ledger that acknowledged nothing passed every check.
  The play now waits for the acknowledgements, and check 17 demands them.

The first draft of the stricter check 24 failed a small `fork` by its own fault. It expected the signers of a message's delivery to remember when it was certified,
but a message that waited out a freeze had been certified first by the committee that was replaced. There the gateway rightly gives a bound.

**The stops of the ten-second clock (check 4): a little too wide; made strict.** Each kind of stop was beyond the promise's conditions, but a play declared its own, and three
outlasted their cause. A ledger's outage was excused until the rotation's commands had returned too, even if the ledger was back. Source 1 was excused from the forgery
against source 0. And every lane was excused until the last ledger's governors had finished. Messages that came and went within a stop counted as instant, which diluted the
percentile, as did any whose source the checker had not heard. The stops are now derived for each lane from the recorded faults, the first kind of message is left out, and the second counts as late.

**That tightening (`da38ba0`): read by somebody else; stricter but for two places, which are mended.** A message that came and went within a stop had counted as instant,
so leaving it out can only raise the percentile, and a play in which nothing is timed fails. But a stop now ends by something that the checker must find in the record. Had it missed
a destination's adoption of the new committee, those lanes' clocks would have stood still for good, and every later message passed. A stop that never ends now excuses nothing, and a doctored
record shows it. And a step told as a `bound` was no longer held to come after its cause. It is again.

**Probing with the newest transaction (`2dc5e12`): the test is as strict, but the change had a hole; mended.** `a_near_replica_gets_every_accounts_transactions_until_it_censors` still demands
exactly one probe, and then that all the rest leave the censor at the same moment as before. Only which of the four is the probe differs. But a censor could now keep a valid transaction for as long as
only invalid ones followed it: it turned those away like any replica, each probe was one of them, and none showed anything. After such a probe the oldest now has its turn.
A probe whose nonce proved used by another transaction showed nothing either, so a censor gave those up one at a time. It now exposes the censor, as any other refusal does.
Settling outside the shared lock (`9b2e421`) keeps the order of all that touches receipts, and the larger bundles (`e42fae9`) stay within a peer's share of the pool. Both were judged by reading alone.

**One runner for the command's fault tests (`b4e3b88`), and the store's tests on the network with known keys (`ef530d9`): read by somebody else, and accepted.** No scenario, limit or seed changed.
The runner demands both the exit code and `passed`, where each test had asked for one. The store's chain has other keys and the same shape, and the tests that moved are the same.

**The tests that came with the peers' shares and the decrees (`0eec08e`, `7547108`, `1f9458c`): read by somebody else, and accepted.** The old ones keep their claims, and one has gained a demand.
The validators' ledger now withholds a consistency proof that does not verify and lists every decree, as the real source does. The transport's tests have a third peer, for the one that floods.

**The explorer's test of evidence had a race.** It started a liar and sent one message at once, and failed one run at `d49dbc4` with nothing on record. The liar speaks only about new checkpoints,
and only to those who are connected, and one message's checkpoints are over in a quarter of a second. In twelve trials with various delays, it was named both times that it had a listener,
and its own count shows that it sent nothing in the other ten. The test now sends until that count is above zero, and then stops and demands the evidence as before.

**That change (`14e7bc8`): read by somebody else, and accepted.** The old test was wrong: nothing can name a liar whom nobody heard. The demands and their time limits are the same,
and a liar that is never heard still fails the test. Up to twenty messages are not twenty chances, since the sending stops at the first that was lied about. That rests on the count being
written within the second's pause. In one trial by hand it stayed at 0 after the first message, with no evidence, and was 12 a quarter of a second after the next, which got the liar named.
The test no longer fails if a relayer is slow to reconnect, which it had demanded only by accident.

**The endless stop and the `bound` (`23642d1`): read by somebody else, and accepted; stricter.** The same messages are timed as before and stops are only taken away, so no wait
can come out shorter. On a small `fork` the old and the new check 4 gave the same figures. With the new doctoring the old one passed, at a p99 of 0.04 s, and the new one failed, at 64.9 s.
The `bound` only gains a condition, though no doctored record tries it. Check 29 still lets an endless absence of relayers stop its clock, as it did before; check 4 no longer does.

### From `aace26a` to `8eb2c2b`

Somebody who had written none of the changes read every changed or deleted test, audit check, invariant and checker check. Those not listed here only follow new names and bytes, or are stricter.

| change | verdict |
| --- | --- |
| The audit's balances allow for held transfers | **Too wide; made strict.** Any held transfer was excused, so a ledger that both held and credited a captured source's transfer passed. Now a block must have released it while the balances were read. |
| The tests of newcomers, shrinking committees and bare handovers are deleted | Their rule, one branch across epochs, is gone by design. **One half still holds and is restored:** a member who stays never signs a certified handover against its own vote. |
| The simulation demands one certified branch only within an epoch | Accepted, for the same reason. It is the old check in any run with one epoch after the fork. That a destination refuses the other branch is tested in the books, and not by the simulation. |
| The simulation lets a log forget a vote if it is in a later era | Accepted: a later era forbids those votes. Nothing tested that across a power cut, and now a test does. |
| The fuel burner's test | The bounds are now exact. **It had lost** the burner that fills memory, and the demand that the lane drains. Both are back. |
| The books' tests of a minority, and of three missed changes | The minority was no longer tried against a ledger, and is again. The delivery after three handovers is left to the test on real processes. |
| The tests of "pruned" are replaced | Stricter: nobody's word now replaces a proof. |
| Two contracts that answer each other get ten times the fuel | Accepted. A reply now has only the fuel that is left, and the test still demands that the hop limit ends it. |
| A bought committee's overflow is tried with the highest limits | Accepted. Under the default limits it would be held and never reach the balance. The demands are the same. |
| The relayer is stopped while forged handovers lead a lane away | Accepted. A running one now freezes the lane before the forgery, and one that comes later must find it unaided. |
| The twins of a forked ledger set `skip_validator_checks` | Accepted. Only the two Byzantine replicas do. |
| So do the honest replicas of a ledger that missed a handover | Accepted as the documented step. It is a cost: that ledger starts with no check against an old backup. |
| At most f simulated validators lie to a starting ledger | Accepted. The cap matters only with 14 twins, which is beyond tolerance. The liars only withhold, and no story restores a whole ledger. |
| The checker's check 10 no longer expects a lone false vote to be named | Accepted: only a key's own two signatures convict it. |
| Its check 22 expects checkpoints for evidence, eras and adoptions | Accepted. It still demands one exactly when the rule gives one. In one small `fork`, 60 forged messages were applied, and all 10 doctored records were caught, `a_forgery_is_not_the_checkers_own` among them. |
| The `usurp` attacker starts sooner | Accepted. It had done nothing in time. The scenario and its demands are the same. |
| `plant-bugs` plants the skipped gap check twice, and one bug in another file | Accepted: the same eight bugs. Every place was checked to exist, and the script was not run. |

### From `8eb2c2b` to stable leaders

Somebody who had written none of the changes read them in the same way, including the tests that `8eb2c2b` itself changed. The tests that this reading added were each run once, and have had no second reader.

| change | verdict |
| --- | --- |
| A Byzantine replica is handed one term, and its tests pause the others and run longer | **Weaker; made strict.** It used to lead every fourth view, and `lie` and `flood` led only if the pauses happened to pass them the lead. Each test now also plays its old scenario with `term_s = 0.4`, so the attacker leads every fourth term. In a trial with `equivocate` it led seven times in ten seconds. Scenarios without that key still give it one term at most. |
| The audit excuses a transaction that was given up | **Too wide; made strict.** Any "try later" that a client passed on was excused. Now the load must have chosen to give up. No test tries this condition. |
| Five tests of the adaptive view timeout are deleted | Three have successors in `leaders.rs` and `pacemaker/tests.rs`. **Two properties were untested and are tested again:** the wait grows when all leaders fail, and a replica that signs again is no longer skipped. |
| Two tests of the stride are deleted | Accepted. A slow ledger no longer skips ticks, so the rule is gone. |
| `copies_of_one_transaction_cost_one_check` is deleted | **The rule remained, untested. The test is restored.** |
| The client's tests of censors, probes and distant replicas are deleted | A client now sends to f + 1 replicas, which depose a censor, and `forwarding.rs` tests that. **Two cases were lost and are restored:** a leader that lets a few through, and the longer timeout for distant replicas. The first used to demand delivery within a second. It now demands a new leader within one, and delivery within another. |
| The client's tests of a stalled ledger and of a full one are replaced | **Weaker, and left so.** A stalled ledger used to get four probes a second. It now gets all that is in flight, 4 MiB, nine times in 20 s. A ledger that kept saying "try later" used to be offered less each time, with under 10% sent twice. The client now repeats what was refused after a short pause, within its credit, and no test bounds that share. |
| The checker allows more than 8,192 items in a block | **Weaker, as the promise is.** The replicas dropped that limit. The limits of 4 MiB and 96 submissions are still checked. |
| The log's test lets a vote for a block leave 48 views ahead of the disk, not one | Accepted. The abstention grew by as much, and both sides of the bound are still tested. The simulation's referee and planted bugs only gained. |
| The two tests of a lying leader first make it the leader | Accepted. The deadline and the demand are the same, and the liar holds every view until it is deposed. |
| The mempool's tests lose `select`'s limit, and fifty accounts fill 45% of a share, not 90% | Accepted. Half is now reserved, and a new test attacks that half. The honest transaction must still come first, or among the first three. |
| A fuel limit now covers calls to all destinations | Stricter: the call to a second destination is refused too. |
| Tests sign Ed25519 batch votes | Accepted. The BLS attacks remain, and the new kind has its own. Releasing votes that were not journalled now panics, and the test demands that. A batch can no longer grow while it is signed, so that test is gone. |
| Captured ledgers are paused before the audit | Accepted. The pause comes after the drain and its deadline, so honest lanes must still finish under attack. No demand of the audit changed. |
| Random scenarios also draw throttles, hostile users and damage | Accepted. The older passing faults are drawn five sevenths as often, and a seed no longer gives the scenario that it gave. |
| The checker allows for held transfers, deadlines and governors' pauses | Accepted, by reading alone. Its new check 32 fails any hold that no order explains, and any order in a play that ends no hold. A late transaction must be rejected, and a pause that never ends excuses nothing. |
| Its `fork` waits a second between pausing the relayers and forging | Accepted. The play was wrong: a delivery in flight made the forgery miss, so nothing was tested. The demands are the same, though the clock stands still for that second too. |
| `failures-at-peak.toml` has new expectations | Stricter in each one that changed. |
| The previous reading's repairs (`a173659`, `d3cafb3`, `32796ea`), and the simulation's capture story | Accepted. Each only adds a demand or takes away an excuse. |

## The old failures, played again

The tests in [faults.md](../../testing/fault-tests.md#attacks-that-have-worked-on-tidewater) use new types, so their steps were repeated on the old code.
[`experiments/old-failures`](../../experiments/old-failures) has a script for the binary, and a patch with tests for the cores. Each was run once.

| attack | on | what happened |
| --- | --- | --- |
| A ledger names its own committee | `886e563`, which has the attacker and the old rotation | The lanes between the other two ledgers stopped, and had not moved after 120 s |
| Oversized headers | `886e563` without `978ce66` | All lanes stopped, and had not moved when the run was ended after 50 s |
| Minting; a fork | the old books | 2^60 was credited; the lane did not freeze |
| A second header | the old evidence | It named five honest validators of seven |
| A far handover | the old evidence | A later true certificate gave none. The relayer's restart was not played |
| Governors | the old books | They seated one key at once, and had a true transfer credited twice |
| A restored source | the old binary | `send --wait` exited 0. The payer had lost 101, and the payee had gained 11 |
| A refunded transfer's proof | the old binary | `verify` called it valid, and exited 0 |
| A repeated `send` | the old binary | "Another transaction has used this nonce", for a payment that was made |
| A failed allocation | the old binary | The call was not applied after 30 s, and no log mentioned the allocation |
| A zeroed or random log | the old binary | The validator voted again, and logged nothing |
| Three flipped bits | the old binary | Two were unnoticed after 30 s. The ledger had pruned nothing, and did not stop |
| A validator that stays behind | the old collector | No certificate in 1,600 checkpoints |
| A pruned payment | the old binary | 404 for its id, and "turned the transaction away" |
| A replica that is cut off | the old binary | 404 for five of twelve requests for a receipt that existed, and it was still ready after 15 s |
| Fast clocks | the old binary | Fresh transfers were refused as expired, also after the clocks were set right |

These only follow from the old rules, and were not played: the vote that leaves without a sync, the stop of a ledger that has pruned, the erased keys, and the early pruning.

**The first test of oversized headers missed the attack.** Without the length check its lanes still went on, because a validator that has signed an
ordinary header refuses a longer one as a conflict. The original attack got round that with a handover. A second test now empties the validators' disks first.

**Two bugs, found by writing the missing tests of held transfers across an adoption.** An adoption without a freeze released a held forgery with no review.
And a forgery that was still held shared its number with the true message, so an order to discard one would have destroyed both. An adoption now pauses the lane for
review if anything is held, and a held transfer is discarded when a delivery gives its number to other bytes.

## Found by reading the trail

Nothing can be sent, delivered, claimed or acknowledged on a ledger's lane to itself, and the trail is pruned and restored as any acknowledged lane is.
But on a forked source **an honest validator could be led to contradict itself**, in two ways. A member who stayed in a shrinking committee took on the
certified handover unchecked, as a newcomer does, and would then sign it on request, against its own vote on the other branch. It now checks it like any
checkpoint. And after a decree it would fill in an old epoch's height on the governors' branch, judging it only against its newest vote. It now signs
nothing new in an epoch that it has left.

## Found after leaders became stable

- **A pause was confirmed before it was durable.** The outside checker killed a ledger the moment that `limits pause` returned, and the ledger came back without the order, which it then executed again.
  Replicas had called the order redundant as soon as their books had executed it, and the books are ahead of the disk. That verdict on a governors' order now waits for the block's finality proof.
- **A backlog moved by 32 messages a second** (seed 97). A relayer took its own lost upload to be on its way for as long as no verdict said otherwise, and the simulation gives no verdicts.
  An upload now counts as lost after two seconds without one.
- **One call stopped a ledger for good in release builds**: see [hostile-user-review.md](../reviews/hostile-user-review.md). **A restored ledger forked**: see [stable-leaders.md](../decisions/stable-leaders.md#the-decision-is-committed-with-its-blocks).
- **The audit began while hostile users' last transactions were still arriving**, and once reported messages as not applied. It now waits until the lanes have been still for two seconds. No check changed.
- **A test of forged handovers timed out once.** It sent each handover once, and a handover is refused while the one before it has not been executed everywhere. We did not reproduce the failure in eight runs, so
  that cause is inferred. The test now waits until each is accepted. A second reader found it as strict on its claim, and the change to the audit too.

## A second reading of changed tests

Someone who had written none of them read every change to an existing test between `b62425a` and `9348a4b`.

- **Undone:** the bench's [lower shared rates](../decisions/hostile-users-at-full-rate.md#the-disk-was-the-limit), a halved bound on how full fifty accounts make the mempool, rotations that were drawn only early in a random scenario, and a latency expectation that held when nothing was measured.
- **Weaker, because the product's rule changed:** a captured ledger may have 81 calls passed on and not 65, a mempool share holds twice as much, and a slow validator signs a sample of the heights and not the newest.
- **Not covered:** the simulation's relayers claim as strangers, so it does not exercise the ranks of listed and reliable relayers.

Later, one test's filler was cut from 20,000 messages to the new limit of 8,192. It still sends until the history is pruned.

**A download could buffer 192 MiB from each peer**, by its own unit test, which had been failing. It now drops what an answer holds beyond 12 MiB.

**Seed 298 failed with "two certificates formed for one height", and the check was wrong.** The source had forked, and only one branch handed over. The old committee certified height 14 of the other branch,
and the new one had a quorum's votes for height 14 of its own, with no honest signer in common. That handover can never be certified, so no verifier accepts the second. The check now counts only epochs that a certified handover begins.
A second reader agreed, and had us add a direct check that no honest validator signs two checkpoints at one height, in whichever epochs.
