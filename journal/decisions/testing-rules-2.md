# Tests run the rules that ship

**Problem.** A new network runs rules 2, but `Testnet::new` made rules 1, in 141 places against 42 that chose their rules. CI played 300 seeds of random faults under rules 1 and 60 under rules 2, and sought 17 of the 23 planted bugs only under rules 1.

| option | verdict |
| --- | --- |
| Run everything under both rules | It doubles the simulation, which is CI's largest use of the processor: a seed of random faults takes 1.6 s of a core. |
| Rules 2 by default, and rules 1 where a test is about them | Chosen. The numbers of seeds are swapped, and every seed that ever failed keeps its rules. |
| Rules 2 alone | Proofs of rules 1 must stay sound, and older networks run them until they switch. So the protocol's attacks, evidence, light client and twins run under both. |

**What it found.** About 200 of 1,314 unit tests failed at first. One showed [a bug in the monitor](../bugs/bug-decoys-evict-a-reported-forgery.md). The others had fixtures of rules 1:

- Most used `testing::committee`, which has no register and so is of rules 1. A test that expects a refusal can pass with such a committee for the wrong reason, so we changed the tests that passed too.
- The store's tests compared a block with the one that they had built. Under rules 2 a submission's bytes hold fewer rows than its sender has, so they now decode it first, as a replica does.
- Rules 2 keep a payload that they cannot decode, which the attack of flipped bits took for an acceptance.
- A step can only append to the register, so an altered entry is refused as `WrongCommittee`. The vectors of rules 1 still show `RegisterAltered`.
- The largest evidence repeated one checkpoint in each batch. Rules 2 drop repeats, so it had 438,855 bytes and was not the largest.

`log_injection.rs` and `a_synced_vote_survives_two_torn_snapshots` aim at offsets in a log of rules 1, and keep those rules. No such attack has been worked out for the layout of rules 2.

All 344 seeds that had not run under rules 2 passed. All 23 planted bugs were caught, the latest by the 200th seed of its range. That search took 8 minutes of one core.
