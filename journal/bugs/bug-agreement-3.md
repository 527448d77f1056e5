# Leavers erased the keys that a pending recovery needed (agreement-3)

**How it showed.** An independent review replaced two of four validators during the delay of a recovery that kept the sitting committee. The leavers erased their keys,
the recovery put the ledger back into their epoch, and its lanes stopped for good.

**Cause.** A pending recovery held back only a change that added a ledger or an asset.

**Fix.** While the pending recovery names the ledger's current committee, the ledger carries out no change. The leavers keep their keys by the existing rule, and the ledger hands over in its new era.

That left three gaps, which [stall-22](bug-stall-22.md) closed.

**Tests.** `no_change_ends_an_epoch_to_which_a_pending_recovery_would_return`, and `change-during-recovery-delay.sh`.

**Cost.** That ledger keeps the old committee until its recovery, which is up to a day by default. `recovery_delay_ms` must stay below `handover_deadline_ms`. `init` and `up` make no other network, which `no_network_is_made_whose_leavers_could_erase_keys_during_a_recoverys_delay` shows. One that an older release made is not checked.
It changes execution, so all replicas of a ledger must upgrade before such an order is given.
