# governors-14: the first change of committee cut the public off from the validators

**How it showed.** A tester of the operator's tools gave each validator a `public` address, as the documents describe. After one change of committee, the public's relayer delivered nothing, and its `health` called every validator silent.

**Cause.** From epoch 1 on, every address came from the committee's decision, which has the private ones.

**Fix.** Relayers, gateways and commands dial a founding validator at the address in their own network file. A new optional table, `[addresses]`, does the same for validators and replicas that joined later.

**Test.** `public_after_change.py`, with a founder and with a newcomer.

**Cost.** If a decision moves a founder and keeps its identity key, which the runbook never does, the files must be edited too. An older release does not read a file that has the table.
