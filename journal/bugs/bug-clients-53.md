# clients-53: a source said "not yet" of an outcome that it had pruned

**How it showed.** After `prune`, `proof --from-source` said that the source could not tell yet of a payment that it had proved before.

**Who found it.** A tester of the clients and connectors.

**Cause.** The message was still held and the block that settled it was not. A search that found no event ended in "not yet".

**Fix.** If the oldest header that is held has already passed the message, the answer is "pruned".

**Test.** `testing/regressions/database/pruned_outcome.py`, which failed before.

**Cost.** One more search, when the first has failed.
