# A change of committee stopped traffic for a second

In `rotation.toml` the relay's p99 was about 100 ms, but 944 ms in the four seconds around the change, and the
run missed its 300 ms (347 ms).

We counted rather than profiled. A committee arrives in many copies: a succession, six handovers, each from three
relayers and again in a block. Each copy cost 40 key validations and a pairing for each of the 13 newcomers,
about 25 ms, on each of 24 replicas and 40 validators: some 20 s of CPU in all.

| option | |
| --- | --- |
| Inherit from the outgoing committee | Already done. It spares only those who stay. |
| Trust the quorum's signature in place of the proofs | A lying quorum could then seat a rogue key and frame honest members. |
| Remember, in each process, the keys that have proved possession | Chosen (`proof/src/memo.rs`). |

It is the one piece of global state in `proof`, and is there only with the `std` feature. It holds only what
verified, by all its bytes, so no answer can depend on it.

Afterwards, one run on the same shared machine: 399 ms around the change, and the scenario passed.
