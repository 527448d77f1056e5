# wclient-4: a key that was pruned during the upgrade paid again

**Who found it.** An outside check of the clients across the upgrade.

**How it showed.** A database's first pruning overlapped `postgres install --checked`. A later repeat of a pruned key was debited and delivered again.

**Cause.** Sends look for pruned keys only if `has_pruned_keys` is set. The migration set it from the rows that it saw, and the earlier `prune` never sets it.

**Fix.** Every upgrade sets it. A lock would not do, since a `prune` that waits behind it goes on with its old body.

**Test.** `a_key_that_is_pruned_during_an_upgrade_stays_used`.

**Cost.** An upgraded database that never prunes makes that lookup in each send, as it did before.
