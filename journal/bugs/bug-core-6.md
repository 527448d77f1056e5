# A transfer of 0 in a new asset stopped a lane (core-6)

**How it showed.** An outside check of the core added an asset while one ledger could not hand over, because it had a recovery pending or was frozen. An ordinary account sent that ledger 0 of the new asset. Every later message of the lane waited, for up to the recovery's delay.

**Cause.** A delivery waits if it has value in an asset that its destination has yet to gain. A source sends no value before the destination has announced a cap, which it can do only once it has the asset. But 0 fits a room of 0, and counted as value.

**Fix.** An amount of 0 is no value. The destination takes the message at once, and refuses it as `UnknownAsset`, as the contracts do.

**What was rejected.** Failing the transfer on its source changes the outcome of stored transactions, so it could apply only under rules 2. It would need a twin in the contracts, and would free no lane that waits already.

**Tests.** `a_transfer_of_nothing_in_an_asset_that_its_destination_lacks_holds_up_no_payment`, and on real processes `core_6_zero_transfer_stops_a_lane.py`.

**Cost.** Such a transfer is refused where it would have been delivered late. In an earlier release's stored blocks it still waits.
