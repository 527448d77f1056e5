# `health` missed a validator that was stuck on one source (the second item of known-23)

**How it showed.** The project's own documents admitted it. With one validator of four down and another cut off from one ledger, that ledger's lanes stood while `health` said that a quorum was voting.

**Cause.** A validator's largest lag was always ignored, because a captured ledger can show the gateway blocks that it shows to no validator.

**Fix.** That lag counts if more than f other validators keep up with the ledger, since an honest one has then seen its blocks. The margin is that of the ledger with the fewest votes, and `health` names that ledger.
If f or fewer keep up, the ledger may be at fault, and `health` reports its lanes as late. It keeps its margin then, so `the_margin_falls_when_very_few_validators_reach_a_ledger` is expected to fail.

**Test.** `stuck_on_one_source.py`.

**Cost.** `/v1/health` has a new field, `stuck_on`. A captured ledger that shows its blocks to only some validators lowers the margin, as it does stall its own lanes.
