//! Which of a ledger's lanes are closing or closed, and what they still take (protocol.md, section 7, "Leaving").

use tidewater_protocol::{
    Header, LaneState, LedgerId, LimitChange, Sequence, Submission, VerifyError, canonical,
};

use super::RelayState;
use crate::Event;

/// How the two lanes with one peer have ceased to be open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Closure {
    /// One of the two ledgers is leaving.
    Closing,
    /// The peer's own header has shown that nothing is in flight.
    Drained,
    /// The governors have closed them. The outbound messages from `listed` on may still become claims.
    Ordered { listed: Sequence },
}

canonical!(enum Closure { 0 => Closing, 1 => Drained, 2 => Ordered { listed } });

impl RelayState {
    /// The state of the lanes to and from `peer`.
    #[inline]
    pub fn lane_state(&self, peer: LedgerId) -> LaneState {
        match self.closures.get(&peer) {
            None => LaneState::Open,
            Some(Closure::Closing) => LaneState::Closing,
            Some(Closure::Drained | Closure::Ordered { .. }) => LaneState::Closed,
        }
    }

    /// Whether the lane to `peer` takes new sends.
    #[inline]
    pub fn is_open(&self, peer: LedgerId) -> bool {
        self.lane_state(peer) == LaneState::Open
    }

    /// Whether the lanes to and from `peer` never change again.
    #[inline]
    pub fn is_closed(&self, peer: LedgerId) -> bool {
        self.lane_state(peer) == LaneState::Closed
    }

    /// Whether this ledger's nodes need not hear from `peer` again. The committee's mark alone is not
    /// enough, or a Byzantine quorum could silence a witness.
    pub fn is_gone(&self, peer: LedgerId) -> bool {
        self.is_closed(peer) && self.committee().is_gone(peer)
    }

    /// The message with which the next page of the lane to `peer` begins, if an order has closed it.
    pub fn listed(&self, peer: LedgerId) -> Option<Sequence> {
        match self.closures.get(&peer)? {
            Closure::Ordered { listed } => Some(*listed),
            Closure::Closing | Closure::Drained => None,
        }
    }

    /// Each closed outbound lane that awaits a page, with the first message of that page.
    pub fn awaited_pages(&self) -> impl Iterator<Item = (LedgerId, Sequence)> {
        let ordered = self.closures.keys().filter_map(|peer| Some((*peer, self.listed(*peer)?)));
        ordered.filter(|(peer, listed)| listed.0 < self.sent[peer.index()])
    }

    /// Fails if `submission` would move a closed lane (rule 8.8).
    pub(crate) fn check_not_closed(&self, submission: &Submission) -> Result<(), VerifyError> {
        let peer = match submission {
            Submission::Confirmation(it) => Some(it.signed_header.header.ledger),
            Submission::JointConfirmation(it) => Some(it.signed_header.header.ledger),
            // Its governors must not be told that an adoption is void, if it came before the closing.
            Submission::Adoption(it) => Some(it.proof.recovery.source)
                .filter(|source| self.light_client(*source).is_some_and(|client| client.needs(it))),
            other => other.certificate().map(|it| it.checkpoint.source),
        };
        peer.filter(|it| self.is_closed(*it))
            .map_or(Ok(()), |ledger| Err(VerifyError::Closed { ledger }))
    }

    /// Checks an order's `change` against the state of the lanes with `peer`. `header` is the last block's.
    pub(crate) fn check_change(
        &self,
        peer: LedgerId,
        change: &LimitChange,
        header: &Header,
    ) -> Result<(), VerifyError> {
        let closed = Err(VerifyError::Closed { ledger: peer });
        let LimitChange::Close { from } = *change else {
            // Rule 8.8: closed lanes take only the orders that settle what they have left.
            return if self.is_closed(peer) && !change.suits_closed_lane() {
                closed
            } else {
                Ok(())
            };
        };
        if self.closures.get(&peer) == Some(&Closure::Drained) {
            return closed;
        }
        // Rule 8.5: no transfer that may have been refunded or listed becomes a claim, and none that must
        // still be stored is left without an outcome or a claim.
        let log = self.outcome_log(peer, header);
        let least = self.listed(peer).unwrap_or(log.known_from);
        let most = least.max(log.decided).max(Sequence(self.confirmed(peer)));
        (least..=most).contains(&from).then_some(()).ok_or(VerifyError::CannotClose {
            from,
            least,
            most,
        })
    }

    /// Closes the lanes with `peer` by an order, or moves their `listed` on.
    pub(crate) fn close_from(&mut self, peer: LedgerId, listed: Sequence) {
        self.closures.insert(peer, Closure::Ordered { listed });
        // Rule 8.5: the messages before it may be pruned.
        self.release_sent(peer, listed.0);
    }

    /// Closes the lanes with `peer`, whose header has confirmed all of both, with so many messages `sent`.
    pub(crate) fn close_drained(&mut self, peer: LedgerId, sent: u64) {
        self.closures.insert(peer, Closure::Drained);
        self.release_sent(peer, sent);
        self.on_resumed(peer, false);
    }

    /// Opens the lanes with `peer` again, since another ledger now has its id (rule 8.8). After an order
    /// they stay closed, or that ledger could apply transfers that have become claims.
    pub(super) fn reopen_replaced(&mut self, peer: LedgerId) {
        if self.listed(peer).is_none() {
            self.closures.remove(&peer);
        }
    }

    /// Marks each open pair of lanes as closing, if one of its ledgers is leaving (rule 8.2).
    pub(crate) fn note_leavers(&mut self) {
        let (genesis, own) = (&self.config.genesis, self.config.ledger);
        let is_leaving = |it: LedgerId| genesis.ring.is_leaving(it);
        for peer in
            genesis.ledger_ids().filter(|it| *it != own && (is_leaving(own) || is_leaving(*it)))
        {
            self.closures.entry(peer).or_insert(Closure::Closing);
        }
    }

    /// Marks the lanes with `peer` as closing, if they are open.
    pub(crate) fn mark_closing(&mut self, peer: LedgerId) {
        if peer != self.config.ledger && self.genesis().ledger(peer).is_ok() {
            self.closures.entry(peer).or_insert(Closure::Closing);
        }
    }

    /// Writes the lanes' states into `header`, with an event for each that has changed.
    pub(crate) fn commit_lane_states<T>(&self, header: &mut Header, events: &mut Vec<Event<T>>) {
        for peer in self.genesis().ledger_ids() {
            let state = self.lane_state(peer);
            if header.lane_state(peer) != state {
                header.set_lane_state(peer, state);
                events.push(Event::LaneState { peer, state });
            }
        }
    }
}
