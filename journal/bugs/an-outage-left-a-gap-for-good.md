# An outage left a gap for good, while two other copies had the records

**How it showed.** The recorded check stopped a ledger for longer than its peer's history. Its last payments stayed `unknown`, the day's statement was never complete, and its CSV got 410.

**Cause.** The archive asked only the destination for a receipt and only its own ledger for a block, and never asked again after "pruned".

**Fix.** A task [fills each gap from the other copies](../decisions/filling-an-archives-gaps.md). Three more readers gave up too early, and are mended with it:

- A failed search for a committee's chain was remembered for 30 s, although just after a change it fails only because the change is new. That is now 1 s.
- An inbound message that was stored without that chain got it only from a later certificate. The task now looks for it.
- `proof --from-source` asked no archive.

The first two were seen in plays and by reading. They have no test of their own.

**Cost.** Rows and credits are no longer always in the order of their times. A gap that nobody can fill costs a few requests every 30 s.

**Tests.** `recovered_credits.py` and the three of `recovered_sends.py`, in `testing/regressions/archive`. `old_copy.py` needs a credit that stays lost, so it now stops the other archive.
