# governors-3: a new asset stopped the lanes into a ledger whose recovery was pending

**How it showed.** A check of the governors' commands on real processes added an asset during the delay of a recovery. No payment reached that ledger, and none would have for a day.

**Cause.** A pending recovery holds back a change that adds an entry, and a ledger applied nothing from a source that had an asset which it lacked.

**Fix.** A delivery waits only if it carries value in such an asset. An honest source sends none, since the destination has announced no cap for it.
The source's own announcement of a cap does name the asset, and would have stopped the lane again. So the destination keeps it until it has the asset.

**Tests.** `asset_during_recovery_delay.py`, `a_new_asset_holds_up_no_other_message_and_its_cap_is_kept_for_a_ledger_that_is_behind`, and `value_in_a_new_asset_waits_until_its_destination_has_that_asset`.

**Cost.** It changes execution. While a ledger is behind, it parses each message from a source that is ahead once more (not measured), and its snapshot uses the longer layout of a lane's limits if it keeps a cap.
