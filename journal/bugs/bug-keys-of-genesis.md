# With no answer, `keys` took the keys of genesis for current

**How it showed.** An outside check of the core stopped every node after a revision. `keys propose` and `keys sign` then let retired governors sign a rival of that revision, and told a current governor that it was none.

**Cause.** Only `list` and `submit` required a quorum's word that no later revision is endorsed.

**Fix.** Every command requires it, and otherwise exits with 3. `submit` of a revision that is known to be endorsed still does not.

**Test.** `a_served_receipt_verifies_after_a_revision` ends by running four of the commands with the network down.

**Cost.** Governors must reach a quorum of validators to propose, review, sign or accept a revision. Its endorsement needs that quorum anyway.
