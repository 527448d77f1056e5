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

## One account on both lanes

**Problem.** An account that alternates its nonces between a dead lane and a healthy one leaves a gap for each waiting payment. At 16,384 gaps, or at 8 if its sponsor's quota is used up, its healthy payments waited too.
After ten minutes the lowest gap was retired, so that payment ended without a receipt. No bounded state can remember an endless alternation, so either the sender or the waiting payments must give way.

| option | why not |
| --- | --- |
| A series of nonces for each destination | It changes what `next_nonce` means to every client. |
| Such series among the nonces from 2⁶² on, which are never suggested | Retiring the gap below one would retire every ordinary nonce of the account. |
| Reserve growing runs of nonces in the wallet | Each wallet that ends would leave a gap for each destination, and a second signer would take the reserved ones. |
| Fail a waiting payment only once no gap is left | The first failure makes room, and so ends the failures. The healthy lane would get one payment for each round trip. |
| **Fail a waiting payment that is sent again, from three quarters of the gaps on** | Chosen. It gets a receipt with `LaneFull`, which clients already know, and its gap closes. |

A block applies the rule from one half, so a payment that was admitted to fail is seldom skipped because others have closed gaps before it. The rule was not measured under load.

**What remains.** A sender that never sends its waiting payments again, and gives them no deadline, still fills its gaps. The ledger has never seen those payments, and promises their nonces ten minutes.
`an_account_pays_a_healthy_ledger_between_its_payments_on_a_full_lane` is such a sender, and is expected to fail. The rule's tests are `an_account_that_resends_its_payments_on_a_full_lane_goes_on_paying_a_healthy_one` and `one_account_pays_a_healthy_ledger_while_its_other_lane_is_full`.
