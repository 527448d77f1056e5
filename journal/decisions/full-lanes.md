# What a full lane may hold up

**Problem.** While a database was down and its lane full, two things stopped that need not.

1. A payment past its deadline got no receipt, so its payer could not pay another way. It sends nothing, but it was charged to its lane's budget, which does not refill while the lane is congested.
2. A busy session's payments to healthy ledgers stopped. It sent every waiting transaction again each second, ahead of new ones, so the retries grew with the outage until they took all its credit.

**Decision for 1.** A late transaction is charged only to its own ledger's budget, which pays for its place in the block. The mempool's forecast uses the same function, `Transaction::costs_at`.

**Options for 2.** Only the last was built.

| option | why not |
| --- | --- |
| Send new transactions first | The client and every replica would still handle the whole backlog each second, and a busy session would never retry. |
| Back off for each transaction | The cost still grows with the backlog, and the lane stands idle for the longest back-off after the outage. |
| One retry budget for the session | A payment that a healthy lane has deferred once would queue behind the dead lane's backlog. |
| A retry budget for each lane | Chosen. A lane earns 500 retries a second, and two for each final transaction. In the unit test a backlog of 5,000 costs 500 retries a second, and drains in four round trips. |

**What failed.** The budget alone passed its unit test, and made the real run worse: at 3,000 payments a second the healthy lane fell from 1,500 a second to none as soon as the other was full.
The session read new submissions only after a flush that had found nothing to send, and a steady trickle of retries left no such flush. It now reads them before each flush. `full_lane_starves_others.py` shows this.
With both changes, the healthy lane carried 1,450 to 1,570 of its 1,500 a second through an outage of 200 s, in one run of the test build on four shared cores. Reading before each flush was not measured alone.

**What remains.** One account that alternates its nonces between a dead lane and a healthy one leaves a gap for each waiting payment. At 16,384 gaps its healthy payments wait too.
A deadline closes such a gap, now that a late payment gets its receipt. For payments without one, the cure is a series of nonces for each destination, which changes what `next_nonce` means to every client.
`an_account_pays_a_healthy_ledger_between_its_payments_on_a_full_lane` is expected to fail. Reserving growing runs of nonces in the wallet was weighed and not built: each wallet that ends would leave a gap for each destination, and a second signer would take the reserved ones.
