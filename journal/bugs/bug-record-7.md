# record-7: `committee` commands assumed the committee of genesis

**How it showed.** A check of recorded requests found it. With the network down, `propose` wrote a proposal for an epoch that had ended.

**Cause.** Silence was taken for "no successor".

**Fix.** They say that they cannot tell, unless a ledger or a quorum of validators has answered.

**Tests.** In `testing/regressions`, `record/record_7_committee_of_genesis.py`.

**Cost.** A proposal cannot be approved offline. If only a lagging ledger answers, a proposal can still be for an ended epoch, and has no effect.
