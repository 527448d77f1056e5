# A wrong clock makes `health` pass for a halted chain, or a lane that stands

**How it showed.** A check with shifted clocks. With a sealer an hour fast, `health` passed for a halted chain. With the chain five minutes slow, it passed while a payment waited, and `status` saw nothing wrong.

**Cause.** A sealer took its wall clock less a block's time for the chain's usual lag of finality, which the commands subtract from every age.

**Fix.** The lag is measured on the chain's own clock, from its newest block and its last two final ones. At most 5 s of a new block's age by the validators' time are added. Anything beyond that is a slow clock, and the sealer then reports the chain's time as the ledger's. So the chain counts as live, its lanes as late, and `status` gives the cause `clock`.

**Cost.** One more request for each final block, on a chain whose `finality` is `finalized`. A chain with a slow clock counts as not live from a sealer's start until its next final block.

**Tests.** `a_sealers_fast_clock_does_not_hide_a_halted_chain`, `a_chain_with_a_slow_clock_is_named_and_still_paid_by_a_busy_source`, `no_error_of_a_clock_passes_for_slow_finality`.
