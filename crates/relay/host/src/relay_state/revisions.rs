//! The ledger's key ring, and the inputs that extend it (protocol.md, section 6, "Keys").
//!
//! The ring is part of the configuration's [`Genesis`], against which every submission is verified. A
//! revision enters it with a key proof, with a change that this ledger carries out, or with its recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::{
    Digest, Genesis, Header, KeyProof, Revision, Submission, VerifyError, WithRevisions, canonical,
};

use super::RelayState;
use crate::{Event, HostConfig};

/// What a ledger records of revisions, beside its ring.
#[derive(Clone, Default, PartialEq)]
pub(super) struct RevisionLog {
    /// The block time at which each of this ledger's own revisions took effect.
    own_times_ms: Arc<Vec<u64>>,
    /// The revisions on which recorded disputes rest, by the evidence's id.
    of_disputes: Arc<BTreeMap<Digest, Vec<Revision>>>,
}

canonical!(struct RevisionLog { own_times_ms, of_disputes });

impl RelayState {
    /// The number of this ledger's newest revision that had taken effect by the block time `time_ms`.
    pub fn own_revision_at(&self, time_ms: u64) -> u32 {
        self.revision_log.own_times_ms.partition_point(|it| *it <= time_ms) as u32
    }

    /// The revisions that came with the recorded dispute of this id (rule 10.6).
    pub fn revisions_of_dispute(&self, evidence: &Digest) -> &[Revision] {
        self.revision_log.of_disputes.get(evidence).map_or(&[], Vec::as_slice)
    }

    pub(super) fn apply_key_proof<T>(
        &mut self,
        proof: &KeyProof,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let terms = proof.terms()?;
        if self.genesis().ring.revisions(terms.ledger).iter().any(|it| it.terms == *terms) {
            return Ok(false);
        }
        // Rules 5.6 and 5.7: the governors signed, and this ledger's own committee or a successor agreed.
        self.set_ring(proof.verify(self.genesis(), self.epoch(), self.committee())?, events);
        Ok(true)
    }

    /// Takes each of `lists` that extends the ring. This ledger's own change or recovery endorses them.
    pub(crate) fn take_revisions<T>(
        &mut self,
        lists: &[Vec<Revision>],
        events: &mut Vec<Event<T>>,
    ) {
        if !lists.is_empty() {
            let mut genesis = self.genesis().clone();
            genesis.take_endorsed(lists);
            self.set_ring(genesis, events);
        }
    }

    fn set_ring<T>(&mut self, genesis: Genesis, events: &mut Vec<Event<T>>) {
        let numbers = genesis.ring.lists().map(|(ledger, _)| (ledger, genesis.ring.number(ledger)));
        let raised =
            numbers.filter(|(ledger, number)| *number > self.genesis().ring.number(*ledger));
        events.extend(raised.map(|(ledger, number)| Event::Revised { ledger, number }));
        self.epochs.drop_unapproved_recovery(&genesis);
        self.config = Arc::new(HostConfig { genesis, ..(*self.config).clone() });
    }

    /// Judges a dispute or the end of an era under the revisions that come with it. The ring stays as
    /// it is (rule 10.6).
    pub(super) fn apply_with_revisions<T>(
        &mut self,
        wrapped: &WithRevisions,
        events: &mut Vec<Event<T>>,
    ) -> Result<bool, VerifyError> {
        let genesis = wrapped.genesis(self.genesis(), self.config.ledger)?;
        let (source, recorded) = (wrapped.source()?, self.evidence().len());
        let is_new = match &*wrapped.submission {
            Submission::Evidence(evidence) => self.apply_evidence(evidence, &genesis, events)?,
            Submission::EraEnded(proof) => self.client(source)?.end_era(proof, &genesis)?,
            _ => false,
        };
        if let Some(id) = self.evidence().get(recorded).map(|evidence| evidence.id()) {
            let revisions = genesis.ring.revisions(source).into();
            Arc::make_mut(&mut self.revision_log.of_disputes).insert(id, revisions);
        }
        Ok(is_new)
    }

    /// Notes the time of each of this ledger's own revisions that took effect in the block of `header`.
    pub(super) fn time_own_revisions(&mut self, header: &Header) {
        let count = self.genesis().ring.revisions(header.ledger).len();
        if count > self.revision_log.own_times_ms.len() {
            Arc::make_mut(&mut self.revision_log.own_times_ms).resize(count, header.time_ms);
        }
    }
}
