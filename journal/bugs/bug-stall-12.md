# A validator that slept through many joins could never learn of them (stall-12)

**How it showed.** An independent review of stalls let 60 ledgers join two founders while a needed validator was down. It never voted again.

**Cause.** A validator limits a checkpoint's message by the ledgers that it knows, and asked for handovers only after it had read a checkpoint.

**Fix.** It asks each source for its handovers every two seconds, as a relayer does.

**Test.** `testing/regressions/stall/validator_sleeps_through_many_joins.py`.

**Cost.** One small request from each validator to each source's replicas every two seconds, not measured.
