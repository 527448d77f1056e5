# After a restart, a payment takes effect after its deadline

**How it showed.** The recorded check found a block that was dated 9.8 s before a transaction in it. It was the first after all replicas had restarted.

**Cause.** Until 2f + 1 validators have answered, a replica's time runs on from its newest block, so that a wrong wall clock cannot move the ledger ahead for good. A replica can join its peers before that. If it led the first view, its block was early by the whole outage, and honoured deadlines and expiries that had passed.

A recovery's order in such a block has its delay cut by the outage's length: a check of the fix below saw 30 s take 0.6 to 2.2 s, as in `42474383`.

**A fix that was undone** (`6775b103`). A leader whose time was held back by more than `max_clock_skew_ms` proposed no transaction, delivery or limit order. The guess was that the next block of a leader that has heard the validators would end that. It does not: a held-back replica votes against a block with the right time. So with two of four validators down, two replicas that restarted after 6 s left their ledger without any payment or governors' pause until the validators returned, which is when governors must be able to pause. A check of the fix showed that. A test of forks, which pays while its validators are paused, then failed in CI. It passes with that fix only if its outage is shorter than the skew.

Dating the block by the wall clock would bring back the leap that the bound prevents. Holding only the transactions that are late by the wall clock would leave wrong dates on the rest.

**To try.** Hold only those late transactions, and count a recovery's delay from the first block that is not held back. Or accept a proposal that agrees with one's own clock, if f + 1 peers have the validators' time.

**Test.** `no_payment_is_dated_before_an_outage_by_a_leader_that_has_yet_to_hear_the_validators` is expected to fail. None shows the recovery's delay.
