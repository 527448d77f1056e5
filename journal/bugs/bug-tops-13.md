# tops-13: a dismissed refund was called refunded after an upgrade

**How it showed.** In an outside check of the operator's tools, governors dismissed a refund's claim under `5a7d5a61`. After the upgrade and a restore of the destination, `status` said `refunded`, and the sender lacked 500 EUR.

**Cause.** The gateway took a stamp on the payment to mean that the ledger had recorded its closed claims. `5a7d5a61` has stamps, and no such record.

**Fix.** A ledger notes each lane's size at its first block that keeps the record, and says that it cannot tell for an earlier message. The gateway no longer looks at stamps.

**Test.** `no_ledger_denies_that_the_refund_of_an_earlier_releases_send_was_resolved`.

**Cost.** Such a payment is `unknown` if its lane has any closed claim, as it was before the upgrade. The state grows by 8 bytes for each lane.
