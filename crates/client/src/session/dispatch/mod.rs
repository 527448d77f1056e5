//! Decides which replica gets each transaction of one ledger, and when another must. No I/O.
//!
//! A late transaction is sent again only if a later one has overtaken it by far. Otherwise the ledger
//! itself may be slow or down, and only one probe for each replica goes out, as in TCP's RACK.
//! A probe that the others turn away exposes a censor too, since a refusal needs no block.
//! So a censor is left within one timeout, and an overloaded ledger gets no storm of retries.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_books::Transaction;
use tidewater_proof::{Decode, Digest, faults};
use tidewater_wire::pb::Declined;

use super::link::{Link, Trip};
use crate::distance::RoundTrips;

const LEAST_PATIENCE: Duration = Duration::from_millis(200);
const GREATEST_PATIENCE: Duration = Duration::from_secs(3);
/// A rate-limited transaction is tried again at least this often, whatever a replica advises.
const LONGEST_RETRY: Duration = Duration::from_secs(1);

/// Bytes on their way into a ledger.
pub struct Parcel {
    pub bytes: Bytes,
    /// What they say, if they parse.
    pub transaction: Option<Transaction>,
    /// One for each time that they were submitted.
    pub tags: Vec<u64>,
    /// The replica that has them now, and since when.
    carrier: Option<(usize, Instant)>,
    last_carrier: Option<usize>,
    /// When they were first sent, or last as a probe. A block does not say which sending brought them.
    timed_from: Option<Instant>,
    /// The replica from which they were last taken as a probe.
    ignored_by: Option<usize>,
    /// The replicas that said no for good, and why.
    declines: Vec<(usize, Declined)>,
    /// How many times they were said to be over a rate limit.
    rate_limited: usize,
}

impl Parcel {
    pub fn of(transaction: Transaction, tag: u64) -> Self {
        Self::new(transaction.bytes().clone(), Some(transaction), tag)
    }

    pub fn raw(bytes: Bytes, tag: u64) -> Self {
        Self::new(bytes.clone(), Transaction::from_bytes(bytes).ok(), tag)
    }

    fn new(bytes: Bytes, transaction: Option<Transaction>, tag: u64) -> Self {
        let (tags, declines) = (vec![tag], Vec::new());
        Self {
            bytes,
            transaction,
            tags,
            carrier: None,
            last_carrier: None,
            timed_from: None,
            ignored_by: None,
            declines,
            rate_limited: 0,
        }
    }

    /// How many replicas gave this reason.
    pub fn declined(&self, reason: Declined) -> usize {
        self.declines.iter().filter(|(_, given)| *given == reason).count()
    }

    fn was_declined_by(&self, replica: usize) -> bool {
        self.declines.iter().any(|(by, _)| *by == replica)
    }
}

pub struct Dispatch {
    parcels: HashMap<Digest, Parcel>,
    unsent: VecDeque<Digest>,
    /// Those over a rate limit, and when to send each again.
    deferred: Vec<(Instant, Digest)>,
    links: Vec<Link>,
    /// How long a transaction usually takes to be final.
    usual: Duration,
    /// How far the ledger reaches. Its slow blocks take up to two such round trips more than its quick ones.
    reach: Duration,
    pub resent: u64,
}

impl Dispatch {
    pub fn new(replicas: usize) -> Self {
        let links = (0..replicas).map(|_| Link::default()).collect();
        let (parcels, unsent, deferred) = Default::default();
        Self {
            parcels,
            unsent,
            deferred,
            links,
            usual: LEAST_PATIENCE / 2,
            reach: Duration::ZERO,
            resent: 0,
        }
    }

    pub fn submit(&mut self, parcel: Parcel) {
        let id =
            parcel.transaction.as_ref().map_or_else(|| Digest::of(&parcel.bytes), Transaction::id);
        match self.parcels.entry(id) {
            Entry::Occupied(mut known) => known.get_mut().tags.extend(parcel.tags),
            Entry::Vacant(place) => {
                place.insert(parcel);
                self.unsent.push_back(id);
            }
        }
    }

    pub fn parcel(&self, id: &Digest) -> Option<&Parcel> {
        self.parcels.get(id)
    }

    /// The next bytes to send, and to which replica.
    pub fn next(&mut self, now: Instant) -> Option<(usize, Bytes)> {
        loop {
            let id = *self.unsent.front()?;
            let Some(parcel) = self.parcels.get_mut(&id) else {
                self.unsent.pop_front();
                continue;
            };
            let replica =
                candidates(&self.links, parcel.transaction.as_ref(), now).min_by_key(|r| {
                    let is_shunned =
                        self.links[*r].is_shunned(now) || parcel.ignored_by == Some(*r);
                    (parcel.was_declined_by(*r), parcel.last_carrier == Some(*r), is_shunned)
                })?;
            self.unsent.pop_front();
            self.resent += u64::from(parcel.last_carrier.is_some());
            parcel.carrier = Some((replica, now));
            parcel.timed_from.get_or_insert(now);
            self.links[replica].sendings.push_back((now, id));
            self.links[replica].in_flight += parcel.bytes.len();
            return Some((replica, parcel.bytes.clone()));
        }
    }

    /// The replica after the one that a transaction goes to first.
    pub fn second_choice(&self, transaction: &Transaction, now: Instant) -> Option<usize> {
        candidates(&self.links, Some(transaction), now).take(2).last()
    }

    pub fn on_link(&mut self, replica: usize, is_up: bool) {
        self.links[replica].is_up = is_up;
        if !is_up {
            self.recall_all(replica);
        }
    }

    pub fn on_round_trips(&mut self, round_trips: &RoundTrips) {
        self.reach = round_trips.reach();
        self.links.iter_mut().enumerate().for_each(|(r, link)| link.is_far = round_trips.is_far(r));
    }

    /// A block holds this transaction. Returns it, if it is ours.
    pub fn on_final(&mut self, id: &Digest, now: Instant) -> Option<Parcel> {
        let parcel = self.remove(id)?;
        if let Some((replica, sent)) = parcel.carrier {
            let timed_from = parcel.timed_from.unwrap_or(sent);
            let trip = Trip { sent: timed_from, took: now - timed_from };
            self.links[replica].on_final(trip, parcel.bytes.len());
            if parcel.last_carrier.is_none() {
                self.usual = (self.usual * 15 + (now - sent).min(GREATEST_PATIENCE)) / 16;
            }
        }
        Some(parcel)
    }

    /// No block will hold this transaction. If it was a probe, the replica should have said so.
    pub fn give_up(&mut self, id: &Digest, now: Instant) -> Option<Parcel> {
        let parcel = self.remove(id)?;
        match parcel.ignored_by {
            Some(replica) if parcel.was_declined_by(replica) => {
                self.links[replica].was_probed_in_vain = true;
            }
            Some(censor) => self.shun(censor, now),
            None => {}
        }
        Some(parcel)
    }

    fn remove(&mut self, id: &Digest) -> Option<Parcel> {
        let parcel = self.parcels.remove(id)?;
        if let Some((replica, _)) = parcel.carrier {
            self.links[replica].in_flight -= parcel.bytes.len();
        }
        Some(parcel)
    }

    /// Returns the parcel once f + 1 replicas have turned it away. A used nonce is never the last
    /// word, since the transaction itself may have used it: see [`on_tick`](Self::on_tick).
    pub fn on_decline(
        &mut self,
        replica: usize,
        id: &Digest,
        reason: Declined,
        now: Instant,
    ) -> Option<Parcel> {
        let parcel = self.parcels.get_mut(id)?;
        let is_carrier = parcel.carrier.is_some_and(|(carrier, _)| carrier == replica);
        if reason == Declined::TryLater {
            self.links[replica].on_overload(now);
        } else if parcel.was_declined_by(replica) {
            return None;
        } else {
            parcel.declines.push((replica, reason));
            if reason == Declined::NonceUsed {
                return None;
            }
            if parcel.declines.len() - parcel.declined(Declined::NonceUsed)
                > faults(self.links.len())
            {
                return self.give_up(id, now);
            }
        }
        if is_carrier {
            self.recall(id);
        }
        None
    }

    /// The transaction is over a rate limit, which holds up nobody else's. It waits only once that has been
    /// said f + 1 times, since a faulty replica could say it of any transaction.
    pub fn on_rate_limit(&mut self, replica: usize, id: &Digest, retry_ms: u64, now: Instant) {
        let is_carrier = |parcel: &&mut Parcel| parcel.carrier.is_some_and(|it| it.0 == replica);
        let Some(parcel) = self.parcels.get_mut(id).filter(is_carrier) else { return };
        parcel.rate_limited += 1;
        let must_wait = parcel.rate_limited > faults(self.links.len());
        self.recall(id);
        if must_wait {
            let due = now + Duration::from_millis(retry_ms).min(LONGEST_RETRY);
            self.deferred.extend(self.unsent.pop_front().map(|id| (due, id)));
        }
    }

    /// Takes back what is late. Returns the late ones whose nonce is said to be used, to be looked up.
    pub fn on_tick(&mut self, now: Instant) -> Vec<Transaction> {
        let patience = (LEAST_PATIENCE / 2 + self.usual * 5 / 2 + self.reach * 2)
            .clamp(LEAST_PATIENCE, GREATEST_PATIENCE);
        self.unsent.extend(self.deferred.extract_if(.., |(due, _)| *due <= now).map(|(_, id)| id));
        let mut doubtful = Vec::new();
        for replica in 0..self.links.len() {
            while let Some((sent, id)) =
                self.oldest(replica).filter(|(sent, _)| now - *sent >= patience)
            {
                let Some(parcel) = self.parcels.get(&id) else { break };
                let is_far_ahead = |trip: Trip| trip.sent > sent && trip.took * 2 <= now - sent;
                if parcel.declined(Declined::NonceUsed) > 0 && parcel.was_declined_by(replica) {
                    doubtful.extend(parcel.transaction.clone());
                } else if !self.links.iter().filter_map(|link| link.newest_trip).any(is_far_ahead) {
                    self.probe(replica, now, patience);
                    break;
                } else if self.links[replica].newest_trip.is_none_or(|trip| trip.sent < sent) {
                    self.shun(replica, now);
                }
                self.recall(&id);
            }
        }
        doubtful
    }

    /// Tries the newest sending through `replica` elsewhere. The oldest is about to be final anyway
    /// if the ledger is only slow, and would then seem to have overtaken all the others.
    /// It has its turn after a probe that showed nothing, or invalid traffic could hide it for ever.
    fn probe(&mut self, replica: usize, now: Instant, patience: Duration) {
        let link = &self.links[replica];
        let mut standing = link.sendings.iter().filter(|it| self.stands(replica, it));
        if link.probed.is_none_or(|probed| now - probed >= patience)
            && let Some(&(_, id)) =
                if link.was_probed_in_vain { standing.next() } else { standing.next_back() }
            && let Some(parcel) = self.parcels.get_mut(&id)
        {
            (parcel.ignored_by, parcel.timed_from) = (Some(replica), None);
            self.links[replica].probed = Some(now);
            self.links[replica].was_probed_in_vain = false;
            self.recall(&id);
        }
    }

    /// Whether the transaction has neither ended nor moved since this sending.
    fn stands(&self, replica: usize, (sent, id): &(Instant, Digest)) -> bool {
        self.parcels.get(id).is_some_and(|parcel| parcel.carrier == Some((replica, *sent)))
    }

    /// The oldest sending through `replica` that still stands.
    fn oldest(&mut self, replica: usize) -> Option<(Instant, Digest)> {
        while !self.stands(replica, self.links[replica].sendings.front()?) {
            self.links[replica].sendings.pop_front();
        }
        self.links[replica].sendings.front().copied()
    }

    fn shun(&mut self, replica: usize, now: Instant) {
        self.links[replica].shun(now);
        self.recall_all(replica);
    }

    fn recall_all(&mut self, replica: usize) {
        for sending in std::mem::take(&mut self.links[replica].sendings).into_iter().rev() {
            if self.stands(replica, &sending) {
                self.recall(&sending.1);
            }
        }
    }

    fn recall(&mut self, id: &Digest) {
        if let Some(parcel) = self.parcels.get_mut(id)
            && let Some((replica, _)) = parcel.carrier.take()
        {
            self.links[replica].in_flight -= parcel.bytes.len();
            parcel.last_carrier = Some(replica);
            self.unsent.push_front(*id);
        }
    }
}

/// The replicas that have room, the near ones first, starting from the account's own.
fn candidates<'a>(
    links: &'a [Link],
    transaction: Option<&Transaction>,
    now: Instant,
) -> impl Iterator<Item = usize> + use<'a> {
    let home = transaction.map_or(0, |transaction| transaction.account().index() % links.len());
    let among = move |is_far| {
        let fits = move |r: &usize| links[*r].is_far == is_far && links[*r].has_room(now);
        (home..links.len()).chain(0..home).filter(fits)
    };
    among(false).chain(among(true))
}

#[cfg(test)]
mod tests;
