# refused-1: Byzantine readers of an agent's store stopped a backlog

**Found by** `byzantine_nodes_that_read_the_agents_store_stop_no_backlog`, which failed once in CI: 33,344 of 300,000 messages arrived in 80.1 s, beside 3,219 answers to the traitors. The rest came 9.3 s after they stopped. An outside check then forced it, by limiting the link from the database to 39 large reads a second.

**Cause.** `FairGate` forgot a caller's unused share whenever the caller was in no queue. One read of messages makes up to eleven small loads in a row, and each waited for a turn of all 18 traitors' large reads. The relayer took the slow answers for a narrow link and made its reads smaller and fewer, which saves no load.

**Fix.** A caller keeps 100 ms of its unused share.

**Test.** `a_caller_with_one_small_use_at_a_time_does_not_wait_for_a_turn_of_every_other` gets 20 of 380 turns without the fix. Over the slow link, the outside check saw 57,957 to 91,448 messages arrive in 80 s without it, and all of them in 17.2 to 22.9 s with it.
`byzantine_nodes_that_read_the_agents_store_over_a_slow_link_stop_no_backlog` plays that link. In one run each, 33,984 messages arrived in 80 s without the credit, and all in 10.2 s with it and [the relayer's fix](bug-shrinking-reads.md).

**Cost.** A caller that was idle can go ahead of the others for 100 ms of the store's time.

**What remains.** 10 to 23 s is more than the promised ten. Why the reads were slow in the run that failed is not known.
