//! Inbound messages. Each takes its number whatever it says, so none can block its lane: it
//! has its effect, or is refused with a reason and its value sent back.
//! Trusts no field of a body, not even a certified one.

use tidewater_protocol::{Bodies, Delivery, MessageBatch, MessageId, Sequence};

use super::{Execution, LOOK_AHEAD, calls::Called};
use crate::budget::{Answer, Cost, MessageCost};
use crate::{
    AccountId, Applied, Asset, Body, Content, LedgerEvent, MessageError, Refused, Verifier,
};

/// About what [`LOOK_AHEAD`] transfers take.
const LOOK_AHEAD_BYTES: usize = 12 << 10;

impl Execution<'_> {
    pub(super) fn deliver(&mut self, delivery: &Delivery, verifier: &mut impl Verifier) {
        if self.is_paused(delivery.lane().source) {
            return;
        }
        let Ok(Some((proven, certified))) = self.trust.check(delivery, verifier) else { return };
        let (run, checkpoint) = (proven.messages(), certified.checkpoint());
        let lane = run.lane();
        let client = &self.trust.light_clients()[lane.source.index()];
        let first = client.cursor();
        let mut applied = Applied {
            source: lane.source,
            sequences: first..first,
            certified: checkpoint.height,
            head: checkpoint.outbound[lane.destination.index()],
            refusals: Vec::new(),
            replies: Vec::new(),
            burned: Vec::new(),
        };
        let fresh = run.skip_to(first);
        let (mut ahead, mut cost_bytes) = (fresh.iter(), 0);
        let burned_before = self.burned.of(lane.source);
        for (count, (sequence, bytes)) in fresh.iter().enumerate() {
            if count % LOOK_AHEAD == 0 {
                self.fetch_balances(&mut ahead);
            }
            if self.trust.light_clients()[lane.source.index()].was_applied(sequence, bytes) {
                self.pass_over(&mut applied);
                continue;
            }
            if self.burned.room(lane.source).is_none() {
                break;
            }
            let (id, body) = (MessageId { lane, sequence }, Body::parse(bytes));
            let readable = body.as_ref().ok_or(MessageError::Malformed);
            applied.sequences.end = sequence.next();
            let malformed = || MessageCost::new(bytes.len() as u64, 0, Answer::None);
            cost_bytes += body.map_or_else(malformed, |body| body.content.cost()).total.bytes;
            match readable.and_then(|body| Ok((body, self.receive(id, body, run)?))) {
                Ok((body, called)) => {
                    if let Some(Called { burned, sent }) = called {
                        applied.burned.push((sequence, burned));
                        applied.replies.extend(sent.map(|sent| (sequence, sent)));
                    }
                    self.effects.notices.extend(body.content.is_notice().then_some((body.to, id)));
                    continue;
                }
                Err(reason) => {
                    let refund = body.and_then(|body| self.refund(id, &body));
                    applied.refusals.push(Refused { sequence, reason, refund });
                }
            }
            // Only a refund can pause the lane.
            if self.is_paused(lane.source) {
                break;
            }
        }
        if applied.sequences.end > first {
            // Only what is new counts, or a relayer could use the budget up with overlapping deliveries.
            let fuel = self.burned.of(lane.source) - burned_before;
            self.limits.inbound_mut(lane.source).meter.record(Cost { bytes: cost_bytes, fuel });
            let acknowledged = self.trust.advance(applied.sequences.end, &proven, &certified);
            // Even if it is empty, it shows to where the cursor moved, and under which head.
            self.effects.entries.push(LedgerEvent::Applied(applied));
            self.effects.entries.extend(acknowledged);
        }
    }

    /// Ends `applied` before a message that was applied before an adoption, and whose receipt is
    /// the one from then. `applied` goes on after that message.
    fn pass_over(&mut self, applied: &mut Applied) {
        let next = applied.sequences.end.next();
        let (refusals, replies, burned) = Default::default();
        let rest = Applied { sequences: next..next, refusals, replies, burned, ..*applied };
        let before = std::mem::replace(applied, rest);
        if !before.sequences.is_empty() {
            self.effects.entries.push(LedgerEvent::Applied(before));
        }
    }

    /// Reads the balances that the next messages will change, and changes nothing. In so short a
    /// loop the cache misses overlap, where applying would wait for each in turn.
    fn fetch_balances(&self, ahead: &mut Bodies) {
        ahead.prefetch(LOOK_AHEAD_BYTES);
        let mut wanted = [(AccountId(0), Asset(0)); LOOK_AHEAD];
        for (place, (_, bytes)) in wanted.iter_mut().zip(ahead) {
            if let Some(Body { to, content: Content::Transfer { asset, .. }, .. }) =
                Body::parse(bytes)
            {
                *place = (to, asset);
            }
        }
        let balances =
            wanted.into_iter().filter_map(|(to, asset)| self.accounts.balance(to, asset));
        std::hint::black_box(balances.fold(0, u64::wrapping_add));
    }

    /// Gives a message its effect. Returns what a contract did, if one ran.
    #[inline]
    fn receive(
        &mut self,
        id: MessageId,
        body: &Body,
        run: &MessageBatch,
    ) -> Result<Option<Called>, MessageError> {
        let expired = body.expires_ms.is_some_and(|last| self.time_ms > last);
        let (source, to_key) = (id.lane.source, self.accounts.has_key(body.to));
        match body.content {
            Content::Refund { asset, amount, .. } => {
                self.credit_refund(source, body.to, asset, amount)?;
            }
            Content::Announcement(announcement) => {
                let limiter = &mut self.rate_limiter.budgets;
                self.limits
                    .on_announcement(source, announcement, limiter)
                    .ok_or(MessageError::Malformed)?;
            }
            _ if expired => return Err(MessageError::Expired),
            _ if body.to.index() >= self.accounts.len() => {
                return Err(MessageError::UnknownRecipient);
            }
            Content::Transfer { asset, .. } if asset.0 >= self.charter.assets => {
                return Err(MessageError::UnknownAsset);
            }
            Content::Transfer { asset, amount, .. } if to_key => {
                self.credit(source, body.to, asset, amount)?;
            }
            Content::Notice { .. } | Content::Reply { .. } if to_key => {}
            Content::Call { hops, input, .. } | Content::Reply { hops, data: input, .. } => {
                let input = run.packed().slice_ref(input);
                return self.call(id, body, input, hops).map(Some);
            }
            Content::Transfer { .. } | Content::Notice { .. } => {
                return Err(MessageError::WrongRecipient);
            }
        }
        Ok(None)
    }

    /// Sends a refused transfer's value back, however full the lane is.
    fn refund(&mut self, id: MessageId, refused: &Body) -> Option<Sequence> {
        let Content::Transfer { asset, amount, .. } = refused.content else { return None };
        let content = Content::Refund { of: id.sequence, asset, amount };
        let refund = Body { from: refused.to, to: refused.from, expires_ms: None, content };
        Some(self.outbox.send(id.lane.source, &refund).sequence)
    }
}
