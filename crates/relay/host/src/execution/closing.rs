//! The confirmation that closes two drained lanes, and the pages that turn the transfers on a lane which
//! governors have closed into claims (protocol.md, section 7, "Leaving").

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_protocol::{
    AccountAddress, BatchWithProof, JointConfirmation, LaneState, Rules, Sequence, Submission,
    VerifyError,
};

use super::BlockExecution;
use crate::limits::{Cause, Claim};
use crate::{Body, Content, Event, Host, Verifier};

/// What a valid page adds.
struct Listing {
    sequences: Range<Sequence>,
    claims: Vec<Claim>,
}

impl Host {
    /// Whether `confirmation` closes the lanes with its ledger (rule 8.4).
    pub fn is_closed_by(&self, confirmation: &JointConfirmation) -> bool {
        let JointConfirmation { signed_header, log: Some(log), .. } = confirmation else {
            return false;
        };
        let (header, own, state) = (&signed_header.header, self.config.ledger, &self.relay_state);
        let peer = header.ledger;
        let (Some(client), Ok(row)) = (state.light_client(peer), header.row(own)) else {
            return false;
        };
        // This includes the refusals that the current block has appended.
        let sent = self.frontiers[peer.index()].head();
        // Neither end takes another send.
        state.lane_state(peer) == LaneState::Closing
            && log.row.state != LaneState::Open
            // Each has applied all that the other has sent in its present era.
            && (row.outbound, row.applied) == (client.applied(), sent)
            && (header.era, row.adopted) == (client.era(), state.era())
            // Every message of this ledger has its outcome, and no recovery is under way.
            && state.settled(peer) == sent.size
            && client.check_active().is_ok()
            && header.verify_log_opening(own, log).is_ok()
            && signed_header.verify_narrowed(state.genesis()).is_ok()
    }

    /// Whether the next block would take `page`. False if it is stale, or leaves a gap.
    pub fn check_close_page(&self, page: &BatchWithProof) -> Result<bool, VerifyError> {
        Ok(self.listing(page)?.is_some())
    }

    fn listing(&self, page: &BatchWithProof) -> Result<Option<Listing>, VerifyError> {
        let (state, lane) = (&self.relay_state, page.messages.lane());
        Rules::TWO.check_reached(state.committee().rules())?;
        // Rule 8.6: an order closed the lane in an earlier block, so its head and its refusals are final.
        let peer = lane.destination;
        let is_closed =
            lane.source == self.config.ledger && self.header.lane_state(peer) == LaneState::Closed;
        let (Some(listed), Some(limits), true) =
            (state.listed(peer), self.limits.inbound(peer), is_closed)
        else {
            return Err(VerifyError::WrongLane { found: lane });
        };
        if !page.messages.range().contains(&listed) {
            return Ok(None);
        }
        page.verify(&self.header.lane_head(peer))?;

        // Rule 8.7: each transfer that was not refused becomes a claim of its sender.
        let sequences = listed..page.messages.end();
        let log = state.outcome_log(peer, &self.header);
        let refused =
            BTreeSet::from_iter(log.refusals().map(|it| it.0).filter(|it| sequences.contains(it)));
        let claim = |(sequence, bytes)| {
            let body = Body::parse(bytes).filter(|_| !refused.contains(&sequence))?;
            let Content::Transfer { asset, amount: amount @ 1.., .. } = body.content else {
                return None;
            };
            let asset = *state.successors().get(&asset).unwrap_or(&asset);
            let account = AccountAddress::new(body.from).ok()?;
            Some(Claim { account, asset, amount, cause: Cause::Closed(sequence) })
        };
        let claims = Vec::from_iter(page.messages.skip_to(listed).iter().filter_map(claim));
        if claims.len() > limits.claims().room() {
            return Err(VerifyError::TooManyClaims);
        }
        Ok(Some(Listing { sequences, claims }))
    }
}

impl<T> BlockExecution<'_, T> {
    /// Applies the parts of `confirmation`, which `submission` holds, and closes the lanes if it can.
    pub(super) fn confirm_or_close(
        &mut self,
        submission: &Submission,
        confirmation: &JointConfirmation,
        verifier: &mut impl Verifier,
    ) -> Result<bool, VerifyError> {
        let confirmed = self.host.relay_state.apply(submission, verifier, &mut self.events);
        if !self.host.is_closed_by(confirmation) {
            return confirmed;
        }
        let peer = confirmation.signed_header.header.ledger;
        self.host.relay_state.close_drained(peer, self.host.frontiers[peer.index()].size());
        Ok(true)
    }

    pub(super) fn list(&mut self, page: &BatchWithProof) -> Result<bool, VerifyError> {
        let Some(Listing { sequences, claims }) = self.host.listing(page)? else {
            return Ok(false);
        };
        let peer = page.messages.lane().destination;
        claims.into_iter().for_each(|claim| self.host.limits.inbound_mut(peer).suspend(claim));
        self.host.relay_state.close_from(peer, sequences.end);
        self.events.push(Event::Listed { peer, sequences });
        Ok(true)
    }
}
