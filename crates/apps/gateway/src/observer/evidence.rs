//! Reads the evidence that the ledgers have recorded, and verifies each piece from genesis.
//!
//! A ledger stores evidence without a chain of handovers, and a captured ledger can invent
//! committees. So a piece is left out unless its source, or a ledger that holds it, shows a valid
//! chain to the accused committee.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_protocol::{
    Chain, Checkpoint, Digest, Epoch, EpochState, Era, Evidence, LedgerId, OfflineEvidence,
    VerifyError,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use crate::{EvidenceSummary, Observer};

/// How long the evidence of one ledger may take to verify. For pieces not verified by then, only
/// the ids are shown.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// All the ledgers' evidence.
#[derive(Default)]
pub struct RecordedEvidence {
    /// The verified pieces, without duplicates, in the order in which the ledgers recorded them.
    pub summaries: Vec<EvidenceSummary>,
    /// The ledgers that did not answer, or whose evidence could not all be checked.
    pub silent: Vec<LedgerId>,
    /// The ids of the pieces that could not be checked in time, each with a ledger that holds it.
    /// See [`Observer::check_evidence`].
    pub unchecked: BTreeMap<Digest, LedgerId>,
}

/// For each ledger, the pieces in its last reply that were found valid.
pub(crate) type VerifiedCache = Mutex<BTreeMap<LedgerId, BTreeMap<Digest, EvidenceSummary>>>;

impl Observer {
    /// Returns the evidence of all ledgers. Fails if no ledger answers.
    pub async fn evidence(&self) -> Result<Arc<RecordedEvidence>, Error> {
        let fetch = async {
            let ledgers = self.network.genesis().ledger_ids();
            let held =
                join_all(ledgers.map(async |it| (it, self.summaries_of(it, CHECK_TIMEOUT).await)))
                    .await;
            if held.iter().all(|(_, held)| held.is_none()) {
                return Err(LedgerError::Unavailable("no ledger answers".into()).into());
            }
            let (mut record, mut places) = (RecordedEvidence::default(), BTreeMap::new());
            for (ledger, held) in held {
                let is_whole = held.as_ref().is_some_and(|(_, unchecked)| unchecked.is_empty());
                record.silent.extend((!is_whole).then_some(ledger));
                let (summaries, unchecked) = held.unwrap_or_default();
                record.unchecked.extend(unchecked.into_iter().map(|id| (id, ledger)));
                for summary in summaries {
                    let place = *places.entry(summary.id).or_insert(record.summaries.len());
                    record.summaries.extend((place == record.summaries.len()).then_some(summary));
                    record.summaries[place].held_by.push(ledger);
                }
            }
            record.unchecked.retain(|id, _| !places.contains_key(id));
            Ok(Arc::new(record))
        };
        self.evidence.or(fetch).await
    }

    /// Verifies one piece that `holder` has, with no timeout, since a guilty quorum chooses the
    /// length of its chain. Returns `None` if the piece is absent or invalid.
    pub async fn check_evidence(
        &self,
        holder: LedgerId,
        id: Digest,
    ) -> Result<Option<EvidenceSummary>, Error> {
        let pieces = self.ledgers[holder.index()].destination.evidence().await?;
        let Some(piece) = pieces.into_iter().find(|it| it.id() == id) else { return Ok(None) };
        let Some(chain) = self.chain_for(&piece, holder).await? else { return Ok(None) };
        Ok(self.summary(piece, chain).await)
    }

    /// The valid pieces that `holder` has, and the ids of those that could not be checked within `limit`.
    pub(crate) async fn summaries_of(
        &self,
        holder: LedgerId,
        limit: Duration,
    ) -> Option<(Vec<EvidenceSummary>, BTreeSet<Digest>)> {
        let (deadline, ledger) = (Instant::now() + limit, &self.ledgers[holder.index()]);
        let mut pieces = timeout_at(deadline, ledger.destination.evidence()).await.ok()?.ok()?;
        let ids = Vec::from_iter(pieces.iter().map(Evidence::id));
        let mut known = self.verified.lock().get(&holder).cloned().unwrap_or_default();
        pieces.retain(|piece| !known.contains_key(&piece.id()));
        // A long chain must not hide the evidence against the committee that began it.
        pieces.sort_by_cached_key(|piece| piece.subject().epoch);
        let mut unchecked = BTreeSet::from_iter(pieces.iter().map(Evidence::id));
        let check_all = async {
            let mut chains = BTreeMap::new();
            for piece in pieces {
                let Checkpoint { source, era, epoch, committee, .. } = piece.subject();
                let chain = match chains.entry((piece.is_fork(), source, era, epoch, committee)) {
                    Entry::Occupied(known) => Clone::clone(known.get()),
                    Entry::Vacant(new) => new.insert(self.chain_for(&piece, holder).await).clone(),
                };
                let (id, Ok(chain)) = (piece.id(), chain) else { continue };
                if let Some(chain) = chain {
                    known.extend(self.summary(piece, chain).await.map(|summary| (id, summary)));
                }
                unchecked.remove(&id);
            }
        };
        timeout_at(deadline, check_all).await.ok();
        let summaries = Vec::from_iter(ids.iter().filter_map(|id| known.remove(id)));
        self.verified
            .lock()
            .insert(holder, summaries.iter().map(|it| (it.id, it.clone())).collect());
        Some((summaries, unchecked))
    }

    async fn summary(&self, piece: Evidence, chain: Chain) -> Option<EvidenceSummary> {
        let genesis = self.network.genesis().clone();
        verify(move || EvidenceSummary::new(&OfflineEvidence::new(piece, chain), &genesis)).await
    }

    /// Fetches the chain of handovers that `evidence` needs from its `holder`, or else from its
    /// source.
    async fn chain_for(
        &self,
        evidence: &Evidence,
        holder: LedgerId,
    ) -> Result<Option<Chain>, LedgerError> {
        if evidence.is_fork() {
            return Ok(self.network.admission(evidence.source()).map(Chain::from));
        }
        match self.chain_to(evidence, holder).await? {
            None => self.chain_to(evidence, evidence.source()).await,
            shown => Ok(shown),
        }
    }

    /// Fetches the chain by which `ledger` reached the accused committee, if it has a valid one.
    /// Each handover is verified before the next is requested.
    async fn chain_to(
        &self,
        evidence: &Evidence,
        ledger: LedgerId,
    ) -> Result<Option<Chain>, LedgerError> {
        let Checkpoint { source, era, epoch, committee, .. } = evidence.subject();
        let Some(ledger) = self.ledgers.get(ledger.index()) else { return Ok(None) };
        let Some(admission) = self.network.admission(source) else { return Ok(None) };
        let (ledger, mut chain) = (&ledger.destination, Chain::from(admission));
        if era > Era(0) {
            let link = ledger.chain_link(source, era, Epoch(0)).await?;
            chain.recovery = link.and_then(|it| it.recovery);
        }
        let (genesis, start) = (self.network.genesis().clone(), chain.clone());
        let mut reached = verify(move || EpochState::from_chain(&genesis, source, &start)).await;
        while let Some(term) = reached.take_if(|it| it.era() == era && it.epoch() < epoch) {
            let link = ledger.chain_link(source, era, term.epoch().next()).await?;
            let Some(handover) = link.and_then(|mut it| it.handovers.pop()) else { break };
            chain.handovers.push(handover.clone());
            reached = verify(move || term.apply_handover(&handover)).await;
        }
        let claimed = (era, epoch, committee);
        let is_claimed =
            |it: EpochState| (it.era(), it.epoch(), it.committee().digest()) == claimed;
        Ok(reached.is_some_and(is_claimed).then_some(chain))
    }
}

async fn verify<T: Send + 'static>(
    check: impl FnOnce() -> Result<T, VerifyError> + Send + 'static,
) -> Option<T> {
    spawn_blocking(check).await.ok()?.ok()
}
