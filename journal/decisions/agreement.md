# Why the committee votes once

**Summary.** Validators certify a checkpoint in one round of votes, with no leader. The source's finality already gives every
honest validator the same input, so 27 votes are a complete Byzantine agreement, and two conflicting certificates always share 14
signers. A leader-based engine was built too: it was no faster when healthy, and stalled for seconds behind silent leaders.

**The problem.** Forty validators must agree on each source's checkpoints while 13 lie or stay silent, and two
conflicting certificates must name 14. With 13 silent every honest validator is needed, so anything that waits
for a particular one, or needs a second round trip, sets the tail latency.

**The options.**

| | what we knew |
| --- | --- |
| A leader-based engine among the 40 | Measured before the design, on a shared machine: `simplex` took 43 ms at the median and 108 ms at the 99th percentile with 13 dead, but 13 leaders in a row who vote and never propose stalled it for 4.2 s at a 300 ms timeout and 13.3 s at 1 s. Its commit certificates also convict nobody: an honest member may sign different values in different rounds. |
| An engine, then a signing round | Accountable, with the same stall. Across three continents up to 550 ms against 220, by arithmetic. [Built later](leader-or-one-round.md): at p99 from final to applied, a draw when healthy, 319 ms to 4.1 s against about 120 with 13 mute leaders, and 803 ms against 335 across continents. It spares the replicas about two cores. |
| A threshold signature | Only reasoned about. It saves a 5-byte bitmap and hides who signed, which gives up the fifth promise. |
| One round over what the source finalized | No leader and no timeout. Chosen. |

**Why one round is enough.** Rounds exist to settle differing inputs. Source finality gives every honest
validator the same one, so quorum intersection alone gives agreement, and the honest votes alone give
termination. The price is that a checkpoint must be a pure function of the header: no round, no clock, no
previous certificate. The argument is in [the protocol](../../docs/reference/protocol.md), section 9.

**What a certificate costs.** `cargo bench -p tidewater-proof` put one aggregate verification of 27 keys at 1.0 ms,
and at 1.4 ms when the shared machine was at its busiest. That is the hashing of about 3,300 messages, so
`Delivery::prove` (hashes) and `Certificate::verify` (the pairing) are separate calls with separate trusted
results, and the light client demands both. A replica draining a backlog pays for the pairing once.

**Proofs of possession are checked at first use.** Checking them in the decoder would be the simplest invariant,
but it lets any stranger buy 40 pairings with 9 KB. A committee therefore decodes cheaply, and refuses to verify
any signature until it has checked them all, once. A handover's certificate is checked before its new committee.

**Ed25519 follows ZIP-215.** Replicas verify in batches of different makeup, so single and batch verification must
agree on every input. The third-party tests assert that for the 196 small-order cases and for Wycheproof's. Batch
weights are derived from a hash of the batch, because the crate has no source of randomness.
