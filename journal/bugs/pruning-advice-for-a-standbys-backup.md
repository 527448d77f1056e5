# `journal` named a step that a standby's backup lacks

**Found by** the review of replays and successions, by reading.

**Cause.** The command said that a backup which begins now has the journal's newest step, and the manual said to prune up to that. A backup of a lagging standby has an earlier one, so the pruning deleted steps that it needed.

**Fix.** The command no longer says so. The step is read on the server that is backed up. The agent could not find it out: it does not know which server that is, and a connector shows no standby's position.

**Test.** None. The pruning was right for the step that it was given, and still trusts that step.
