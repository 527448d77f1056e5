//! Recorded execution of actions: what the contracts have done on the votes of the sealers and the
//! owner (evm.md, "Actions"). The host's limits change in the same block and order as the contracts'.

use tidewater_protocol::{
    Adoption, AssetId, Digest, Encode, LedgerId, LimitChange, Submission, VerifyError,
};

use super::recorded::{Contracts, RecordedBlock, Route};
use crate::Verifier;

impl<T: Encode> RecordedBlock<'_, T> {
    /// Applies a governors' order or adoption, and returns whether it was valid and new.
    pub fn apply_order(
        &mut self,
        order: &Submission,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        Ok(Route::of(order)? == Route::Action && self.0.apply(order, &mut Contracts, verifier)?)
    }

    /// Records an order that the contracts have carried out, and returns whether it was still valid.
    ///
    /// A note, such as a revision of the governors' keys, may have made it invalid since its votes were
    /// cast. The limits then still change as the contracts' did. After such an adoption the cursor moves
    /// as theirs did, and the lane is frozen until the next.
    pub fn record_order(&mut self, order: &Submission, verifier: &mut impl Verifier) -> bool {
        // No number of notes may crowd it out of its block.
        let notes = std::mem::take(&mut self.0.submissions);
        let is_valid = self.apply_order(order, verifier) == Ok(true);
        self.0.submissions = notes;
        if is_valid || Route::of(order) != Ok(Route::Action) {
            return is_valid;
        }
        let network = self.0.host.config.genesis.network;
        match order {
            Submission::LimitOrder(it) => {
                self.record_change(it.lane.source, it.identity(network), &it.change);
            }
            Submission::LaneOrder(it) => {
                let digest = it.identity(network);
                for &(source, _) in &it.lanes {
                    it.changes.iter().for_each(|change| self.record_change(source, digest, change));
                }
            }
            Submission::Adoption(Adoption { proof, resumption, .. })
                if resumption.is_last_page() =>
            {
                let (source, state) = (proof.recovery.source, &mut self.0.host.relay_state);
                self.0.events.extend(state.resume_unchecked(source, resumption.from));
                self.freeze_if(true, source);
            }
            _ => {}
        }
        false
    }

    /// Makes one change under the lane's next number, unless no contracts could have made it.
    fn record_change(&mut self, source: LedgerId, order: Digest, change: &LimitChange) {
        let host = &*self.0.host;
        let Some(lane) = host.limits.inbound(source) else { return };
        let closes_again =
            matches!(change, LimitChange::Close { .. }) && host.relay_state.is_closed(source);
        if !closes_again && host.limits.check_change(lane, change, false).is_ok() {
            let numbered = (lane.next_order(), order);
            let changed = self.0.change_limits(source, numbered, change.clone(), &mut Contracts);
            changed.expect("the change was checked");
        }
    }

    /// Records that the contracts take no more sends to `peer`. Only then may a header say so.
    pub fn record_closing(&mut self, peer: LedgerId) {
        self.0.host.relay_state.mark_closing(peer);
    }

    /// Records that the contracts neither send nor credit `asset` any more.
    pub fn record_retirement(&mut self, asset: AssetId) -> Result<(), VerifyError> {
        self.check_asset(asset)?;
        self.0.host.limits.close_asset(asset, true);
        Ok(())
    }

    /// Records that the contracts have given a retired `asset`'s positions and claims to `successor`.
    pub fn record_succession(
        &mut self,
        asset: AssetId,
        successor: AssetId,
    ) -> Result<(), VerifyError> {
        self.check_asset(asset).and(self.check_asset(successor))?;
        self.0.host.relay_state.pass_on_successor(asset, successor);
        self.0.host.limits.move_value(asset, successor);
        Ok(())
    }

    fn check_asset(&self, asset: AssetId) -> Result<(), VerifyError> {
        self.0.host.register().asset(asset).map(drop).ok_or(VerifyError::UnknownAsset { asset })
    }
}
