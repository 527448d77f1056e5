//! Stable leaders: views are grouped into terms, and the replicas lead one term each, in turn.

use std::num::NonZeroU32;
use std::sync::Arc;

use commonware_consensus::simplex::elector::{Config, Elector, Scheduled, Terms};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::types::{Participant, Round, TermLength, ViewDelta};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::NZU32;
use commonware_utils::ordered::Set;
use tidewater_proof::canonical;

use super::{Seats, View};
use crate::timing::Timing;

/// The views in a term: about a second of blocks under load. All replicas of a ledger must agree on it.
const TERM_VIEWS: NonZeroU32 = NZU32!(48);

/// A replica votes for blocks at most this many views beyond the newest that a quorum voted for.
/// The rules for restarting depend on it, so a release may lower it only with a new log version.
pub const PIPELINE_VIEWS: View = 48;

/// Consecutive views with one leader. A quorum's votes to skip a view skip the rest of its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    /// The first term is 0.
    pub number: u64,
}

canonical!(struct Term { number });

impl Term {
    /// The term that `view` is in.
    pub fn of(view: View) -> Self {
        Self { number: view.saturating_sub(1) / View::from(TERM_VIEWS.get()) }
    }

    /// The index of its leader among so many replicas.
    pub fn leader(self, replicas: usize) -> u16 {
        (self.number % replicas as u64) as u16
    }

    /// The first view of the next term.
    pub(super) fn end(self) -> View {
        (self.number + 1) * View::from(TERM_VIEWS.get()) + 1
    }
}

/// Tells the engine who leads each term. It numbers the replicas by their sorted keys.
#[derive(Clone)]
pub(super) struct Leaders {
    by_replica: Arc<[Participant]>,
    terms: Terms,
}

impl Leaders {
    pub fn new(seats: &Seats, timing: &Timing) -> Self {
        // The engine counts the views between the two, which are one fewer.
        let lookahead = ViewDelta::new(PIPELINE_VIEWS - 1);
        let terms = Terms::stable(TermLength::new(TERM_VIEWS), 2 * timing.view_timeout, lookahead);
        Self { by_replica: seats.participants().collect(), terms }
    }
}

impl Config<Scheme> for Leaders {
    type Elector = Self;

    fn build(self, _participants: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<Scheme> for Leaders {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        self.terms
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.by_replica[usize::from(Term::of(round.view().get()).leader(self.by_replica.len()))]
    }
}
