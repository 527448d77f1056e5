//! Decides whether a succession can be planned yet, and makes its file.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use tidewater_protocol::{AssetId, Genesis, Lane, LedgerId, MessageId, Register, Sequence};

use super::advice::{Advice, advise};
use super::books::OpeningBooks;
use super::earlier::EarlierSuccession;
use super::file::{
    Entry, EntryKind, LanePosition, LaneStatement, MadePayment, Succession, SuspenseCause, Total,
    Witness,
};
use super::lanes::{self, Change, Decisions};
use super::records::{EndedCopy, LaneEnd, Payment, Peer, PeerRecords};
use super::stand_in;

/// No honest position is larger, and sums of all ledgers' positions stay far within 128 bits.
const MAX_POSITION: u128 = 1 << 108;

/// The result of planning a succession.
#[derive(Clone, Debug)]
pub enum Plan {
    /// These peers' records can still change.
    Waits(BTreeMap<LedgerId, Waiting>),
    /// The file.
    Ready(Box<Succession>),
}

/// What a succession waits for from one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// Its answer.
    Answer,
    /// Its governors' order to close the lanes.
    Closing,
    /// The page that makes its remaining transfers claims.
    Page,
    /// Its governors' decisions on these claims.
    Claims(Vec<Advice>),
}

/// Plans the opening of `successor` from the ended ledger's `copy`, at the time `now_ms`. A ledger of the
/// register that `peers` lacks counts as silent.
pub fn plan_succession(
    genesis: &Genesis,
    copy: EndedCopy,
    peers: &BTreeMap<LedgerId, Peer>,
    successor: &str,
    now_ms: u64,
) -> Result<Plan> {
    let EndedCopy { ledger: ended, height, books, lanes, moved_assets } = copy;
    let (register, no_lanes) = (&genesis.register, LaneEnd::default());
    let others = Vec::from_iter(register.ledger_ids().filter(|it| *it != ended).map(|id| {
        (id, lanes.get(&id).unwrap_or(&no_lanes), peers.get(&id).unwrap_or(&Peer::Silent))
    }));
    let mut planner = Planner {
        register,
        ended,
        moved_assets: &moved_assets,
        books: OpeningBooks::new(books.accounts),
        made: Vec::new(),
        in_doubt: Vec::new(),
    };
    let waits = |&(id, own, peer)| Some((id, planner.waits_for(own, peer, now_ms)?));
    let waiting = BTreeMap::from_iter(others.iter().filter_map(waits));
    if !waiting.is_empty() {
        return Ok(Plan::Waits(waiting));
    }

    let mut returned = books.unsent;
    for send in returned.iter().filter(|it| it.amount != 0) {
        planner.books.post(send.from, &send.asset, send.amount);
    }
    others.iter().for_each(|&(id, own, _)| planner.carry_suspense(id, own));
    let mut totals = BTreeMap::new();
    for (asset, info) in register.asset_ids().zip(register.assets()) {
        let gained: i128 = others.iter().map(|it| it.1.gain(asset)).sum();
        let found = planner.books.total(&info.name) - gained;
        let issued = books.issued.as_ref().map_or(found, |it| *it.get(&info.name).unwrap_or(&0));
        let subject = register.ledger_name(ended);
        planner.books.suspend(SuspenseCause::Unexplained, subject, &info.name, issued - found);
        totals.insert(
            info.name.clone(),
            Total { decimals: info.decimals, issued, ..Total::default() },
        );
    }
    let statements = others.iter().map(|&(id, own, peer)| planner.settle(id, own, peer));
    let statements = statements.collect::<Result<Vec<_>>>()?;

    let Planner { books: opening, made, in_doubt, .. } = planner;
    let (accounts, suspense) = opening.close();
    for (asset, total) in &mut totals {
        let positions = statements.iter().filter_map(|it| it.positions.get(asset));
        total.gained = positions.map(|it| it.at_end).sum();
        total.balances = accounts.iter().filter_map(|it| it.balances.get(asset)).sum();
        total.suspense = suspense.iter().filter(|it| it.asset == *asset).map(|it| it.amount).sum();
    }
    let equal =
        made.iter().map(|it| (it.from, &it.destination, &it.asset, it.amount, &it.reference));
    let equal = BTreeSet::from_iter(equal);
    for (&(_, own, _), lane) in others.iter().zip(&statements) {
        for it in returned.iter_mut().filter(|it| it.destination == lane.peer) {
            // No list has the messages that carry no value, so any later one may have been this.
            it.may_have_been_made = lane.may_lack_sent
                || it.amount == 0 && lane.peer_applied > own.sent
                || equal.contains(&(it.from, &it.destination, &it.asset, it.amount, &it.reference));
        }
    }
    let file = Succession {
        version: Succession::VERSION,
        network: genesis.network,
        ended: register.ledger_name(ended),
        successor: successor.into(),
        height,
        totals,
        lanes: statements,
        suspense,
        returned,
        refused_returns: books.refused_returns,
        made,
        in_doubt,
        left_out: books.left_out,
        accounts: Some(accounts),
    };
    file.check().map(|()| Plan::Ready(file.into()))
}

struct Planner<'a> {
    register: &'a Register,
    ended: LedgerId,
    moved_assets: &'a BTreeMap<AssetId, AssetId>,
    books: OpeningBooks,
    made: Vec<MadePayment>,
    in_doubt: Vec<MadePayment>,
}

impl Planner<'_> {
    fn waits_for(&self, own: &LaneEnd, peer: &Peer, now_ms: u64) -> Option<Waiting> {
        match peer {
            Peer::Silent => Some(Waiting::Answer),
            Peer::Running { records, .. } if !records.end.is_closed => Some(Waiting::Closing),
            // A page may wait for the room that decisions make, so those come first.
            Peer::Running { records, .. } if !records.end.claims.is_empty() => {
                Some(Waiting::Claims(advise(own, &records.end, |it| self.books.has(it), now_ms)))
            }
            Peer::Running { awaits_page: true, .. } => Some(Waiting::Page),
            Peer::Running { .. } | Peer::Ended(_) | Peer::Succeeded(..) | Peer::Unheard => None,
        }
    }

    fn asset_name(&self, asset: AssetId) -> String {
        self.register.asset_name(*self.moved_assets.get(&asset).unwrap_or(&asset))
    }

    /// Carries over what the copy's suspense accounts held of the lane from `peer`.
    fn carry_suspense(&mut self, peer: LedgerId, own: &LaneEnd) {
        for (asset, limits) in self.register.asset_ids().zip(&own.assets) {
            let (name, mut rest) = (self.register.asset_name(asset), limits.suspense.cast_signed());
            for (_, claim) in own.claims.iter().filter(|it| it.1.asset == asset) {
                let amount = claim.amount.cast_signed();
                self.books.suspend(
                    SuspenseCause::OpenClaim,
                    claim.account.to_string(),
                    &name,
                    amount,
                );
                rest -= amount;
            }
            let subject = self.register.ledger_name(peer);
            self.books.suspend(SuspenseCause::DismissedClaims, subject, &name, rest);
        }
    }

    /// Posts all that the lanes with `id` have changed since the copy.
    fn settle(&mut self, id: LedgerId, own: &LaneEnd, peer: &Peer) -> Result<LaneStatement> {
        let (witness, found) = match peer {
            Peer::Running { records, paid_back, .. } => {
                let decisions = paid_back.as_ref().map_or(Decisions::Unknown, Decisions::PaidBack);
                (Witness::Peer, Some((records, decisions)))
            }
            Peer::Ended(it) | Peer::Succeeded(Some(it), _) if it.end.is_closed => {
                (Witness::PeersCopy, Some((it, Decisions::Unknown)))
            }
            Peer::Ended(it) | Peer::Succeeded(Some(it), _) => {
                (Witness::PeersCopy, Some((it, Decisions::Returned)))
            }
            Peer::Succeeded(None, _) => (Witness::PeersFile, None),
            Peer::Unheard | Peer::Silent => (Witness::Nobody, None),
        };
        if let Some(sequence) = found.and_then(|it| lanes::first_difference(own, it.0)) {
            bail!(
                "the copy is of another history: ledger {} has applied another message {} than the copy has sent. Give an older copy",
                self.register.ledger_name(id),
                self.message_name(Lane { source: self.ended, destination: id }, sequence)
            );
        }
        let earlier = if let Peer::Succeeded(_, it) = peer { Some(it) } else { None };
        let is_open = !own.is_closed;
        if is_open && !found.is_some_and(|it| lanes::shows_outcomes(own, &it.0.end)) {
            for (sequence, it) in own.transfers().filter(|it| it.0 >= own.outcomes.decided) {
                self.in_doubt.push(self.describe(id, sequence, it));
            }
        }
        let may_lack_sent = is_open
            && (!found.is_some_and(|it| lanes::shows_later_payments(own, it.0))
                || earlier.is_some_and(|it| it.may_lack_sent(own)));
        let may_lack_received = is_open
            && (!found.is_some_and(|it| lanes::shows_inbound(own, &it.0.end, it.1))
                || earlier.is_some_and(EarlierSuccession::may_lack_received));
        let entries = match found.filter(|it| lanes::are_comparable(own, &it.0.end)) {
            Some((records, decisions)) => self.post_entries(id, own, records, decisions, earlier),
            None => Vec::new(),
        };
        let (name, mut positions) = (self.register.ledger_name(id), BTreeMap::new());
        for (asset, info) in self.register.asset_ids().zip(self.register.assets()) {
            let in_copy = own.gain(asset);
            let at_end = match peer {
                Peer::Running { records, .. } => records.end.gain(asset).saturating_neg(),
                Peer::Ended(records) => stand_in::gain(own, &records.end, asset),
                Peer::Succeeded(_, earlier) => earlier.gain(self.register, asset),
                Peer::Unheard | Peer::Silent => in_copy,
            };
            ensure!(
                at_end.unsigned_abs() <= MAX_POSITION,
                "ledger {name} reports a position in {} that no payments can have led to",
                info.name
            );
            let of_asset = entries.iter().filter(|it| it.asset == info.name);
            let unexplained = at_end - in_copy - of_asset.map(|it| it.amount).sum::<i128>();
            self.books.suspend(SuspenseCause::Unexplained, name.clone(), &info.name, unexplained);
            positions.insert(info.name.clone(), LanePosition { in_copy, at_end, unexplained });
        }
        let (peer_sent, peer_applied) = match earlier {
            Some(it) => (it.statement.peer_applied, it.statement.peer_sent),
            None => found.map_or((own.applied, own.sent), |it| (it.0.end.sent, it.0.end.applied)),
        };
        Ok(LaneStatement {
            peer: name,
            witness,
            peer_sent,
            peer_applied,
            may_lack_sent,
            may_lack_received,
            positions,
            entries,
        })
    }

    fn describe(&self, peer: LedgerId, sequence: Sequence, it: &Payment) -> MadePayment {
        MadePayment {
            message: self.message_name(Lane { source: self.ended, destination: peer }, sequence),
            from: it.from,
            destination: self.register.ledger_name(peer),
            to: it.to,
            asset: self.asset_name(it.asset),
            amount: it.amount,
            reference: String::from_utf8_lossy(&it.reference).into(),
        }
    }

    fn post_entries(
        &mut self,
        peer: LedgerId,
        own: &LaneEnd,
        records: &PeerRecords,
        decisions: Decisions,
        earlier: Option<&EarlierSuccession>,
    ) -> Vec<Entry> {
        let lane = Lane { source: self.ended, destination: peer };
        let mut outbound = Vec::new();
        if lanes::shows_outcomes(own, &records.end) {
            outbound = lanes::outbound(own, records);
            if let Some(earlier) = earlier {
                earlier.correct_outbound(own, &mut outbound);
            }
            let has_gained = |transfer| earlier.is_some_and(|it| it.has_gained(transfer));
            for (sequence, it, is_certain) in lanes::delivered(own, records, &outbound, has_gained)
            {
                let payment = self.describe(peer, sequence, it);
                let list = if is_certain { &mut self.made } else { &mut self.in_doubt };
                list.push(payment);
            }
        }
        let inbound = lanes::inbound(own, records, decisions).into_iter();
        let inbound = inbound.chain(earlier.into_iter().flat_map(|it| it.inbound(own)));
        let all =
            outbound.into_iter().map(|it| (lane, it)).chain(inbound.map(|it| (lane.reverse(), it)));
        // Only a lying peer can show a payment in an asset that does not exist.
        let register = self.register;
        let valid = all.filter(|(_, it)| register.asset(it.payment.asset).is_some());
        valid.map(|(lane, change)| self.post(lane, &change)).collect()
    }

    fn post(&mut self, lane: Lane, &Change { kind, transfer, payment }: &Change) -> Entry {
        let (message, asset) = (self.message_name(lane, transfer), self.asset_name(payment.asset));
        let (account, amount, cause) = match kind {
            EntryKind::Sent => (payment.from, -payment.amount, None),
            EntryKind::Undelivered => (payment.from, payment.amount, None),
            EntryKind::Received | EntryKind::Refunded => (payment.to, payment.amount, None),
            EntryKind::PaidBackAfterCredit => {
                (payment.to, -payment.amount, Some(SuspenseCause::PaidBackAfterCredit))
            }
            EntryKind::RefundNotTaken => {
                (payment.to, payment.amount, Some(SuspenseCause::RefundNotTaken))
            }
        };
        match cause {
            Some(cause) => self.books.suspend(cause, message.clone(), &asset, amount),
            None => self.books.post(account, &asset, amount),
        }
        let of_peer = (lane.source != self.ended).then_some(payment);
        let reference = of_peer.map(|it| String::from_utf8_lossy(&it.reference).into_owned());
        let (from, reference) = (of_peer.map(|it| it.from), reference.unwrap_or_default());
        Entry { message, kind, account, asset, amount, from, reference }
    }

    fn message_name(&self, lane: Lane, sequence: Sequence) -> String {
        self.register.message_name(MessageId { lane, sequence })
    }
}
