# After a restart, a payment takes effect after its deadline

**How it showed.** The recorded check found a block that was dated 9.8 s before a transaction in it. It was the first after all replicas had restarted.

**Cause.** Until 2f + 1 validators have answered, a replica's time runs on from its newest block, so that a wrong wall clock cannot move the ledger ahead for good. A replica can join its peers before that. If it led the first view, its block was early by the whole outage, and honoured deadlines and expiries that had passed.

**Fix.** A leader whose time is held back by more than `max_clock_skew_ms` proposes no transaction, delivery or limit order. That ends when it hears the validators, or a block with the right time is final. A ledger that has left, and whose validators were removed, may never hear 2f + 1, so it trusts its own clock once it has found them removed.

Dating the block by the wall clock would bring back the leap that the bound prevents. Holding only the transactions that are late by the wall clock would leave wrong dates on the rest.

**Cost.** After a whole restart, payments wait until a quorum of the replicas has heard the validators, since the others vote for no block that is ahead of their time. Before, f + 1 were enough. No block executes differently. A Byzantine leader can still date the first block after an outage early.

**Test.** `no_payment_is_dated_before_an_outage_by_a_leader_that_has_yet_to_hear_the_validators`. Without the fix its payment is dated 58 s early. It does not cover deliveries, orders, or the ledger that has left.
