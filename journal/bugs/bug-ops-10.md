# ops-10, store-4: a mirror was never scrubbed

**How it showed.** Outside checks of the stores and of the operator's tools flipped a bit in a running replica's mirror. Nothing reported it, and when the store was lost the ledger could not start.

**Cause.** A mirrored file was read only from its first copy, by the scrubber too.

**Fix.** The scrubber compares each range that it has verified with the mirror. A difference counts only once the writes in progress have ended, so a slow mirror is not called damaged. The replica then stops, as for damage to its store, and its next start repairs the copy.

**Tests.** `a_mirrors_damage_is_noticed_while_the_store_is_intact`.

**Cost.** The mirror's disk is read as much as the store's. A snapshot's certificate in the mirror is still checked only by a start.
