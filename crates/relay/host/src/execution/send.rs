//! Messages from the ledger's own users, checked against the budgets, the lane limit and the
//! destinations' caps. The messages of one transaction are sent together or not at all.

use tidewater_protocol::{Digest, LedgerId, Sequence};

use super::BlockExecution;
use crate::budget::{Cost, Limit, OverLimit};
use crate::{
    AccountAddress, AccountId, AssetId, Host, Payload, SendError, SendRequest, SequenceRange,
};

/// Proof that a transaction was charged to the budgets. Only [`BlockExecution::admit`] makes one.
pub struct SendPermit {
    seed: Option<Digest>,
}

impl SendPermit {
    /// Salts the transaction's messages with a secret of its sender, in place of the block's seed. The
    /// sender can then compute their bytes.
    #[must_use]
    pub fn with_seed(self, seed: Digest) -> Self {
        Self { seed: Some(seed) }
    }
}

impl Host {
    /// A destination for which `requests`, with these `costs`, must wait until it has caught up.
    ///
    /// Each request must have passed [`HostConfig::check_send`](crate::HostConfig::check_send).
    pub fn full_lane(
        &self,
        sponsor: AccountId,
        requests: &[SendRequest],
        costs: &[(LedgerId, Cost)],
    ) -> Option<LedgerId> {
        let checked = (self.check_backlogs(costs))
            .and_then(|()| self.check_room(requests))
            .and_then(|()| self.limiter.check(sponsor.0, costs));
        match checked.err()?.limit {
            Limit::Backlog { ledger }
            | Limit::Window { ledger }
            | Limit::QueuedFuel { ledger }
            | Limit::Room { ledger } => Some(ledger),
            _ => None,
        }
    }

    /// Fails if `requests` exceed a destination's room only by what transfers in flight hold. Those may
    /// be refunded, so the sender should wait for their outcomes (limits.md, "Room").
    ///
    /// Each request must have passed [`HostConfig::check_send`](crate::HostConfig::check_send).
    pub fn check_room(&self, requests: &[SendRequest]) -> Result<(), OverLimit> {
        let mut held = Ok(());
        for (asset, ledger, total) in transfer_totals(requests) {
            let Some(lane) = self.limits.inbound(ledger) else { continue };
            if total > lane.assets()[asset.index()].room() {
                if total > lane.room_after_refunds(asset) || !self.relay_state.is_open(ledger) {
                    return Ok(());
                }
                held = Err(OverLimit::indefinitely(Limit::Room { ledger }));
            }
        }
        held
    }

    /// Fails if a block would append one of `requests` to the lane of a ledger that
    /// [is gone unheard](Self::is_gone_unheard), where it would never get an outcome.
    ///
    /// This is a rule of admission, since earlier releases execute such a send. So the refusal is not
    /// final: another replica may hold the transaction, until its deadline.
    pub fn check_not_gone(&self, requests: &[SendRequest]) -> Result<(), OverLimit> {
        let is_unheard = |it: &LedgerId| self.is_gone_unheard(*it) && self.relay_state.is_open(*it);
        let Some(ledger) = requests.iter().map(|it| it.destination).find(is_unheard) else {
            return Ok(());
        };
        // Such a lane has no room as a rule, so a block fails a transfer at once.
        let will_fail = transfer_totals(requests).into_iter().any(|(asset, to, total)| {
            let lane = self.limits.inbound(to).filter(|_| is_unheard(&to));
            lane.is_some_and(|it| total > it.room_after_refunds(asset))
        });
        will_fail.then_some(()).ok_or(OverLimit::indefinitely(Limit::Gone { ledger }))
    }
}

impl<T> BlockExecution<'_, T> {
    /// See [`Host::full_lane`].
    pub fn full_lane(
        &self,
        sponsor: AccountId,
        requests: &[SendRequest],
        costs: &[(LedgerId, Cost)],
    ) -> Option<LedgerId> {
        self.host.full_lane(sponsor, requests, costs)
    }

    /// See [`Host::check_room`].
    pub fn check_room(&self, requests: &[SendRequest]) -> Result<(), OverLimit> {
        self.host.check_room(requests)
    }

    /// Charges a transaction's [`send_costs`](crate::send_costs) to its sponsor's shares of the
    /// budgets (ledger.md, "Budgets"). On an error nothing is charged, and the sender may retry.
    pub fn admit(
        &mut self,
        sponsor: AccountId,
        costs: &[(LedgerId, Cost)],
    ) -> Result<SendPermit, OverLimit> {
        self.host.check_backlogs(costs)?;
        // One block can take a budget's whole burst, which is more than a window.
        for &(ledger, _) in costs {
            let in_block =
                self.outbox.get(ledger.index()).map_or_else(Cost::default, |(_, it)| it.total);
            self.host.check_window(ledger, in_block)?;
        }
        self.host.limiter.admit(sponsor.0, costs).map(|()| SendPermit { seed: None })
    }

    /// Like [`admit`](Self::admit), for a transaction that will send nothing, and so needs no room
    /// in any backlog.
    pub fn charge(
        &mut self,
        sponsor: AccountId,
        costs: &[(LedgerId, Cost)],
    ) -> Result<(), OverLimit> {
        self.host.limiter.admit(sponsor.0, costs)
    }

    /// Appends `requests` to their lanes, and returns their sequence numbers by destination.
    ///
    /// Each request must have passed [`HostConfig::check_send`](crate::HostConfig::check_send).
    /// `check_funds` is given the total transferred of each asset. If this succeeds, the ledger
    /// must debit those totals from the sender in the same block.
    pub fn send<E: From<SendError>>(
        &mut self,
        permit: SendPermit,
        from: &AccountAddress,
        requests: &[SendRequest],
        mut check_funds: impl FnMut(AssetId, u128) -> Result<(), E>,
    ) -> Result<Vec<SequenceRange>, E> {
        let (spans, totals) = (self.next_sequences(requests)?, transfer_totals(requests));
        for of_asset in totals.chunk_by(|a, b| a.0 == b.0) {
            check_funds(of_asset[0].0, of_asset.iter().map(|(.., total)| total).sum())?;
        }
        // limits.md, "The rules": an honest source sends no more than the destination's cap allows.
        for &(asset, destination, total) in &totals {
            let room = self.host.limits.asset_mut(destination, asset).room();
            let room = if self.host.limits.is_retired(asset) { 0 } else { room };
            if total > room {
                return Err(SendError::OverCap { destination, asset, room }.into());
            }
        }
        let seed = self.seed.map(|of_block| permit.seed.unwrap_or(of_block));
        for request in requests {
            self.append_salted(request.destination, &request.body(from), seed);
        }
        for (asset, destination, total) in totals {
            let end = self.host.frontiers[destination.index()].size();
            self.host.limits.inbound_mut(destination).record_sent(asset, total, end);
        }
        Ok(spans)
    }

    /// The sequence numbers that `requests` would get, if every lane has room for them.
    fn next_sequences(&self, requests: &[SendRequest]) -> Result<Vec<SequenceRange>, SendError> {
        let mut spans = Vec::<SequenceRange>::with_capacity(1);
        for &SendRequest { destination, .. } in requests {
            match spans.binary_search_by_key(&destination, |span| span.destination) {
                Ok(at) => spans[at].sequences.end.0 += 1,
                Err(at) => {
                    let first = Sequence(self.host.frontiers[destination.index()].size());
                    spans.insert(at, SequenceRange { destination, sequences: first..first.next() });
                }
            }
        }
        for SequenceRange { destination, sequences } in &spans {
            // protocol.md, rule 8.3: only an open lane takes a new send.
            if !self.host.relay_state.is_open(*destination) {
                return Err(SendError::Leaving { destination: *destination });
            }
            if !self.has_room(*destination, sequences.end.0 - sequences.start.0) {
                return Err(SendError::LaneFull { destination: *destination });
            }
        }
        Ok(spans)
    }
}

/// The total that `requests` transfer of each asset to each destination, in ascending order.
fn transfer_totals(requests: &[SendRequest]) -> Vec<(AssetId, LedgerId, u128)> {
    let mut totals = Vec::from_iter(requests.iter().filter_map(|request| {
        let Payload::Transfer { asset, amount, .. } = request.payload else { return None };
        Some((asset, request.destination, amount))
    }));
    totals.sort_unstable_by_key(|&(asset, destination, _)| (asset, destination));
    totals.dedup_by(|later, kept| {
        ((later.0, later.1) == (kept.0, kept.1)).then(|| kept.2 += later.2).is_some()
    });
    totals
}
