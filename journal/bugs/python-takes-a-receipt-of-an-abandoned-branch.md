# Python takes a receipt of an abandoned branch

**Symptom.** After a fork's recovery, a lying gateway could make `wait`, `follow` and `proof` report an outcome from the abandoned branch. `wait` said that a refunded payment was applied.

**Cause.** The client took a block as kept if it was no higher than the parent of the next era's first block. That holds after a restore, which only cuts a history short. A fork has two blocks at each height.

**How it was found.** Two regression scripts failed when their restore became a fork. They were first given a longer abandoned branch, which hid the fault. A review of changed tests noticed that.

**Fix.** The gateway gives the headers from the block to the next checkpoint, and the proof that the current trail extends that checkpoint's. The client checks the parent digests, the checkpoint's signatures and that proof. A receipt of the current era needs none of this.
The Rust client asks f + 1 replicas of the current era, and never compared heights.

**Tests.** `api_18_python_wait_takes_lost_receipt.py` and `python_proof_from_a_lost_block.py` in `testing/regressions/api`, again with their short branches.
