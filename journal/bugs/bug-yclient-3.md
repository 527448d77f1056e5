# yclient-3: a first pruning in a subtransaction made a database pass for a copy

**How it showed.** After `prune()` ran under a savepoint, new sends were refused until the agent's next step.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The gate's row recorded the id of the top transaction, but its `xmin` was the subtransaction's.

**Fix.** A second update records the `xmin` that the first has left. Only steps and the installer write that field elsewhere, and never in a subtransaction.

**Test.** `yclient_3_prune_in_a_savepoint_closes_the_gate.py`.
