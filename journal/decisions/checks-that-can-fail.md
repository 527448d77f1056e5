# Checks that can fail

An outside review of `68bfe55` planted 16 bugs, and four passed every test. It also took out the check of Ed25519 batch votes,
and the main job still had a clean audit. This entry records what was changed, and how we saw each check fail.
[mutation-testing.md](../measurements/mutation-testing.md) has the systematic search that followed.

## Forged certificates of both kinds

Deliveries had moved from BLS aggregates to Ed25519 batch votes, and the attackers had not. Each now also makes a certificate that names a quorum,
with copies of one signature in the honest seats, so that only the signature check can refuse it. With `verify_claims` returning at once:

| where | what happened |
| --- | --- |
| the lab, `one_honest_relayer_delivers_everything_past_nine_attackers` | A forged message was applied. The audit reported four broken promises, and evidence named three honest validators |
| the simulation, seeds 0 to 59 | Seed 11: "a destination believed 1/12 on only 26 votes". `plant-bugs` now plants this bug |
| the checker's small `liars` play | Checks 8, 11 and 17 failed. Without the bug all 15 invalid tricks were refused |

The checker's invented messages had a second weakness. They stood in a tree of random hashes, which a destination refuses whatever the certificate.
They now continue what was applied. The lab's audit still verifies certificates with the product's code, so it notices a false checkpoint
but not a true one with too few signers. The simulation and the checker count the signers independently.

## The four planted bugs

| bug | what fails now |
| --- | --- |
| Followers do not check the signatures in a leader's block | The simulation's traitor adds a badly signed transaction to its blocks. With the bug, seed 0 fails: "block 1/12 gives another header when executed again" |
| An outcome proof does not verify a held transfer's release | Held transfers are gone. Twelve new vectors falsify each remaining part of the proof, and the Python verifier runs them too |
| A replica's real files are never synced | `a_files_sync_reaches_the_kernel_and_its_failure_is_reported`. Linux refuses to sync `/dev/null`, so the error shows that the call was made. Folders and a validator's log have the same test |
| A replica that lost its votes abstains too briefly | `a_replica_that_lost_its_votes_abstains_through_every_view_in_which_it_may_have_voted` |

## A retry budget

`resent` counted a transaction once, however often it was sent, and nothing bounded the repeats. A stalled ledger got all 4 MiB that were in flight nine times in 20 s.
An older client had sent four probes a second, and fewer than 10% of its offers to a full ledger were repeats. We considered three ways back to those bounds:

- **Exponential back-off for each transaction.** It is capped at 3 s, so 8,192 refused transactions would still cost 2,700 repeats a second.
- **A congestion window that holds back new transactions.** The gateway's users share one session, so one sponsor's refused transactions would stop everybody's.
- **A retry budget**, as in Finagle and gRPC. We chose it. Time earns four repeats a second. An answer earns two, or a sixteenth while the ledger says that it is full.

The old tests are back with their old bounds. After a total stall, 1,000 refused transactions are all taken within eight round trips. The budget replaces no rule and adds no timer:
it bounds the timers that were there. Its cost is that a transaction which a full ledger refused waits longer than a new one. We have not measured that at full size.
Repeats that a replica advised for a rate limit are outside the budget, and now wait at least the short timeout, since one faulty replica could advise a millisecond.

## The load and the audit

- **The client's own refusals** were timed as the source's answers. In `rush.toml` they are most of the transactions, and take no time. They are now `not_sent`, untimed, and must be in no block. Earlier figures for `answer_p99_ms` in that scenario are too good.
- **"Too old"** was recorded as a refusal. It is now an answer of its own, and is true only if a block that some replica has pruned holds the transaction.
- **An auditor behind the pruning** compared half a history, and reported that nobody had asked for messages and that balances were wrong. We reproduced that on real processes. It now says "could not audit", fails, and compares nothing.
- **Refunds in flight.** The drain ignored a ledger that did not answer within a second if it owed the load no receipt, and took any header that it was shown. The load awaits no refund, so a starved run could end before one was applied.
  Every ledger must now answer, with a block at least as new as the load has seen. We found this by reading, and did not reproduce the run that ended two messages short.
- **A recovery's committee** is now learnt from the adoption. Our first test, on real processes, passed without the fix, because another ledger's handover named the same committee. The audit still does not follow a recovery that moves a cursor back.
- **The bench** gave hostile users less than the product's default rates. It now only raises them.
