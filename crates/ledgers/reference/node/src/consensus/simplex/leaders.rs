//! Round-robin leader election: each replica leads one view in turn.

use std::sync::Arc;

use commonware_consensus::simplex::elector::{Config, Elector, Scheduled, Terms};
use commonware_consensus::types::{Participant, Round};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;

use super::scheme::Scheme;
use super::signing_scheme::SigningScheme;
use crate::view::{leader_of, view_of};

/// The engine's participant index (by sorted key) for each replica index.
#[derive(Clone)]
pub(super) struct Leaders(Arc<[Participant]>);

impl Leaders {
    pub fn new(scheme: &SigningScheme) -> Self {
        Self(scheme.participants().collect())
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
        Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.0[usize::from(leader_of(view_of(round), self.0.len()))]
    }
}
