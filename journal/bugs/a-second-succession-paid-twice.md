# A second succession paid one payment twice, and lost another

**Found by** the check of the operator's tools at `42474383`. frankfurt was succeeded while london ran. london then ended, with a backup from before that.

**How it showed.** Payments of 100 and 40 changed their payers and payees by 0, +100, -40 and 0. Neither file had a doubt, and `ledger check` passed.

**Cause.** `--peer-copy` assumed that the peer's successor came from the same two copies. It came from london's later records.

**Fix.** A peer that was marked as gone first now needs its succession's extract, as `--peer-file`. The planner settles the two copies as before, mirrors the extract's entries, and takes its positions. So the two totals are opposite whatever else is missing.
Only setting `may_lack_*` was the cheaper option, and left the money wrong. The extract alone was another, but it lacks what happened between the two copies.

**Cost.** An entry for a peer's transfer now has `from` and `reference`, so an earlier release's `ledger check` cannot read a new extract. An older extract lacks the senders, and payments after the copy are then `unexplained`, with `may_lack_sent`.

**Tests.** `testing/regressions/succession/one_after_another.py`, and random histories in `crates/ledgers/reference/state/tests/state`.
