//! The parts that all Byzantine validators share: a real key, the ledgers' true headers, and the
//! relayers that listen.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tidewater_aggregator::{CommitteeHistory, read_committees};
use tidewater_connector::{Destination, Source, SubmitResult, connect_all};
use tidewater_net::{Dialer, Network, keyfile};
use tidewater_protocol::{
    Certificate, Checkpoint, Committee, Header, LedgerId, Narrow, Submission, ValidatorIndex, Vote,
    VoteKey,
};
use tidewater_validator::Config;

use super::validator_service::ValidatorService;
use crate::{ColludingKeys, Counters};

/// How often a false certificate is tried on a ledger.
const PRESS: Duration = Duration::from_millis(500);

/// A final checkpoint on which this validator ought to vote.
pub struct Duty {
    pub header: Header,
    pub truth: Checkpoint,
    pub committee: Committee,
    pub seat: ValidatorIndex,
}

pub struct ByzantineValidator {
    pub network: Network,
    pub dialer: Dialer,
    pub key: VoteKey,
    pub service: ValidatorService,
    pub colluding_keys: ColludingKeys,
    pub counters: Counters,
    sources: Vec<Arc<dyn Source>>,
    destinations: Vec<Arc<dyn Destination>>,
    pressed_at: Mutex<Option<Instant>>,
}

impl ByzantineValidator {
    pub fn new(config: &Config, colluding_keys: ColludingKeys, counters: Counters) -> Result<Self> {
        let (network, dialer) = (Network::load(&config.network)?, config.dialer()?);
        let (sources, destinations) = connect_all(&network, &dialer, rand::random());
        // A validator that retired before it became Byzantine has no key left, and is in no
        // committee.
        let key = match config.vote_key.exists() {
            true => keyfile::read_vote_key(&config.vote_key)?,
            false => VoteKey::from_seed(rand::random()),
        };
        let (service, pressed_at) = (ValidatorService::new(counters.clone()), Mutex::default());
        Ok(Self {
            network,
            dialer,
            key,
            service,
            colluding_keys,
            counters,
            sources,
            destinations,
            pressed_at,
        })
    }

    /// Every source's checkpoints, for ever. Those of a committee that it is not in count as withheld.
    pub fn duties(&self) -> impl Stream<Item = Duty> + Unpin {
        let public = self.key.public_key();
        let of_source = |source: &Arc<dyn Source>| {
            let roster = CommitteeHistory::new(self.network.genesis().clone(), source.ledger());
            let state = (source.clone(), source.checkpoints(false), roster, self.counters.clone());
            let duties = stream::unfold(
                state,
                move |(source, mut blocks, mut roster, counters)| async move {
                    loop {
                        let header = blocks.next().await?.finality.header().clone();
                        if header.epoch > roster.epoch() {
                            roster =
                                read_committees(roster.clone(), &*source).await.unwrap_or(roster);
                        }
                        if let Some(committee) = roster.committee(header.epoch).cloned()
                            && let Some(seat) = committee.index_of(&public)
                        {
                            let duty = Duty { truth: header.checkpoint(), header, committee, seat };
                            return Some((duty, (source, blocks, roster, counters)));
                        }
                        counters.withheld(1);
                    }
                },
            );
            duties.boxed()
        };
        stream::select_all(self.sources.iter().map(of_source))
    }

    /// A valid vote for `checkpoint`, true or not, of the kind that an honest one would be.
    /// A batch of its own makes it the costliest such vote to check.
    pub fn sign(&self, duty: &Duty, checkpoint: Checkpoint) -> Vote {
        match checkpoint.next {
            Some(_) => Vote::sign(checkpoint, duty.seat, &self.key),
            None => Vote::sign_batch(&[(checkpoint, duty.seat)], &self.key).remove(0),
        }
    }

    /// Occasionally submits a certificate to a ledger, which unlike an aggregator reports a
    /// refusal.
    pub fn press(&self, make: impl FnOnce() -> Option<Certificate>) {
        let mut pressed_at = self.pressed_at.lock();
        if pressed_at.is_some_and(|at| at.elapsed() < PRESS) {
            return;
        }
        *pressed_at = Some(Instant::now());
        let Some(certificate) = make() else { return };
        let next_ledger = (certificate.checkpoint.source.index() + 1) % self.destinations.len();
        let certificate = certificate.narrowed(LedgerId(next_ledger as u16));
        let (destination, counters) =
            (self.destinations[next_ledger].clone(), self.counters.clone());
        tokio::spawn(async move {
            counters.sent(1);
            let verdict = destination.submit(Submission::Acknowledgement(certificate)).await;
            counters.refused(matches!(verdict, SubmitResult::Invalid(_)).into());
        });
    }
}
