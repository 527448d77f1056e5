# A pay-out's row in `tidewater.received` has a payment's id (open)

**Found by** [the check of the upgrade](../reviews/check-of-the-upgrade.md) and [the recorded check](../reviews/check-of-the-record.md), as record-5. Its id is upgrade-4.

**How it showed.** One `source`, `era` and `sequence` named both a transfer and a pay-out. A listener that drops repeats drops one of them.

**Cause.** `pay_out` puts the order's number into `sequence`, with era 0.

**Fix to try.** Show a null `sequence` and `era` for a pay-out, with the order's number elsewhere.

**Test.** None is in the project.
