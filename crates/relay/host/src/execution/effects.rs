//! The effect of one inbound message: expiry, caps, credits and refunds (ledger.md, "Messages").
//!
//! No field of a body is trusted, even under a valid certificate.

use tidewater_protocol::{Announcement, LedgerId, MAX_AMOUNT, MessageBatch, MessageId};

use super::{BlockExecution, calls::Called};
use crate::limits::{Cause, Claim};
use crate::{AccountAddress, AssetId, Body, Content, Credit, Ledger, MessageError, Recipient};

impl<T> BlockExecution<'_, T> {
    /// Applies one message (ledger.md, "Messages"). Returns the call's result, if a contract ran.
    #[inline]
    pub(super) fn receive(
        &mut self,
        id: MessageId,
        body: &Body,
        batch: &MessageBatch,
        ledger: &mut impl Ledger,
    ) -> Result<Option<Called>, MessageError> {
        let is_expired = body.expires_ms.is_some_and(|last| self.time_ms > last);
        let (source, assets) = (id.lane.source, self.host.register().asset_count());
        match (body.content, ledger.recipient(body.to)) {
            // limits.md, "The rules": a refund is never sent back. It is credited or suspended.
            (Content::Refusal { refund: None, .. }, _) => {}
            (Content::Refusal { of, refund: Some((asset, amount)), .. }, Some(_))
                if asset.index() < assets && amount <= MAX_AMOUNT =>
            {
                if self.credit(id, body, asset, amount, ledger).is_err() {
                    let account = AccountAddress::new(body.to).or(Err(MessageError::Malformed))?;
                    let asset = *self.host.relay_state.successors().get(&asset).unwrap_or(&asset);
                    let claim = Claim { account, asset, amount, cause: Cause::Refund(of) };
                    self.host.limits.inbound_mut(source).suspend(claim);
                    return Err(MessageError::Suspended);
                }
            }
            // Only a forged refund can name an unknown account or asset, or so large an amount.
            (Content::Refusal { .. }, _) => return Err(MessageError::Malformed),
            // limits.md, "Orders": an earlier release's hold is applied, and has no effect.
            (Content::Announcement(Announcement::HoldFrom(_)), _) => {}
            (Content::Announcement(Announcement::Restored { era }), _) => {
                self.host.relay_state.log_beginning(source, era, id.sequence);
            }
            (Content::Announcement(Announcement::Cap { asset, cap }), _)
                if self.host.relay_state.lacking_assets(source).contains(&asset.index()) =>
            {
                self.host.relay_state.on_announcement(id);
                self.host.limits.on_early_cap(source, asset, cap).ok_or(MessageError::Malformed)?;
            }
            (Content::Announcement(announcement), _) => {
                self.host.relay_state.on_announcement(id);
                (self.host.limits.on_announcement(source, announcement, &mut self.host.limiter))
                    .ok_or(MessageError::Malformed)?;
            }
            _ if is_expired => return Err(MessageError::Expired),
            (_, None) => return Err(MessageError::UnknownRecipient),
            (Content::Transfer { asset, .. }, _) if asset.index() >= assets => {
                return Err(MessageError::UnknownAsset);
            }
            (Content::Transfer { asset, amount, .. }, Some(Recipient::Account)) => {
                self.credit(id, body, asset, amount, ledger)?;
                self.host.limits.asset_mut(source, asset).record_transfer(amount);
            }
            (Content::Notice { .. } | Content::Reply { .. }, Some(Recipient::Account)) => {
                ledger.accept(id, body)?;
            }
            (
                Content::Call { hops, input, .. } | Content::Reply { hops, data: input, .. },
                Some(Recipient::Contract),
            ) => {
                let input = batch.packed().slice_ref(input);
                return self.call(id, body, input, hops, ledger).map(Some);
            }
            _ => return Err(MessageError::WrongRecipient),
        }
        Ok(None)
    }

    /// Applies a fresh, parsed transfer if [`Self::receive`] would, and returns whether it did. Otherwise
    /// nothing has changed, and that function finds the reason.
    #[inline]
    pub(super) fn try_credit(
        &mut self,
        id: MessageId,
        credit: &Credit,
        ledger: &mut impl Ledger,
    ) -> bool {
        let (source, asset, amount) = (id.lane.source, credit.asset, credit.amount.into());
        let is_credited = self.time_ms <= credit.expires_ms
            && asset.index() < self.host.register().asset_count()
            && self.check_limits(source, asset, amount).is_ok()
            && ledger.credit_account(credit);
        if is_credited {
            let limits = self.host.limits.asset_mut(source, asset);
            limits.record_credit(amount);
            limits.record_transfer(amount);
        }
        is_credited
    }

    /// Credits the value of a message.
    #[inline]
    fn credit(
        &mut self,
        id: MessageId,
        body: &Body,
        asset: AssetId,
        amount: u128,
        ledger: &mut impl Ledger,
    ) -> Result<(), MessageError> {
        self.check_limits(id.lane.source, asset, amount)?;
        ledger.accept(id, body)?;
        ledger.credit(body.to, asset, amount)?;
        self.host.limits.asset_mut(id.lane.source, asset).record_credit(amount);
        Ok(())
    }

    /// The checks before every credit of value from another ledger.
    #[inline]
    fn check_limits(
        &mut self,
        source: LedgerId,
        asset: AssetId,
        amount: u128,
    ) -> Result<(), MessageError> {
        // protocol.md, section 6, "Recovery": a refund of a retired asset must not become the new one.
        if self.host.limits.is_retired(asset) {
            return Err(MessageError::OverCap);
        }
        // limits.md, "The rules": no credit takes the position above the cap.
        if !self.host.limits.asset_mut(source, asset).allows(amount) {
            return Err(MessageError::OverCap);
        }
        // limits.md, "The rules": an asset's home releases no more than it has locked.
        if self.host.locked(asset).is_some_and(|locked| amount > locked) {
            return Err(MessageError::OverLocked);
        }
        Ok(())
    }
}
