//! Reads the evidence that the ledgers have recorded, and verifies each piece from genesis.
//!
//! A ledger stores evidence without a chain of handovers, and a captured ledger can invent
//! committees. So a piece counts as unchecked unless its source and the ledger that holds it show a
//! valid chain to the accused committee.
//!
//! Whoever holds retired keys can make evidence with them at any time, and a captured ledger can claim to
//! have recorded it earlier. So such a piece is unchecked too, whoever holds it, unless it names validators:
//! their own keys signed both statements.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidewater_aggregator::anchored_genesis;
use tidewater_connector::{EPOCHS_PER_READ, LedgerError};
use tidewater_ledger_client::Error;
use tidewater_protocol::{
    Chain, Checkpoint, Digest, Epoch, EpochState, Era, Evidence, EvidenceFile, LedgerId,
    OfflineEvidence, RivalChanges, VerifyError,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout, timeout_at},
};

use super::evidence_keys::{EvidenceKeys, revisions_of};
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
    /// The ids of the pieces that were not verified in time, have no valid chain, or are [`retired`](Self::retired),
    /// each with a ledger that holds it. See [`Observer::check_evidence`].
    pub unchecked: BTreeMap<Digest, LedgerId>,
    /// The valid pieces that rest on a retired key and name no validator. A thief could have made them.
    pub retired: Vec<EvidenceSummary>,
}

/// The evidence that one ledger holds.
#[derive(Default)]
pub(crate) struct HeldEvidence {
    pub summaries: Vec<EvidenceSummary>,
    /// The ids of the pieces that were not verified.
    unchecked: BTreeSet<Digest>,
    /// Whether nothing is unchecked, except pieces whose chain went with a past era.
    is_whole: bool,
}

/// For each ledger, the pieces in its last reply that were found valid.
pub(crate) type VerifiedCache = Mutex<BTreeMap<LedgerId, BTreeMap<Digest, EvidenceSummary>>>;

impl Observer {
    /// Returns the evidence of all ledgers. Fails if no ledger answers.
    pub async fn evidence(&self) -> Result<Arc<RecordedEvidence>, Error> {
        let fetch = async {
            let ledgers = self.network.genesis().ledger_ids();
            let held = join_all(ledgers.map(async |it| (it, self.held_by(it).await))).await;
            if held.iter().all(|(_, held)| held.is_none()) {
                return Err(LedgerError::Unavailable("no ledger answers".into()).into());
            }
            let (mut record, mut places) = (RecordedEvidence::default(), BTreeMap::new());
            for (ledger, held) in held {
                let HeldEvidence { summaries, unchecked, is_whole } = held.unwrap_or_default();
                record
                    .silent
                    .extend((!is_whole && !self.network.is_gone(ledger)).then_some(ledger));
                record.unchecked.extend(unchecked.into_iter().map(|id| (id, ledger)));
                for summary in summaries {
                    let place = *places.entry(summary.id).or_insert(record.summaries.len());
                    record.summaries.extend((place == record.summaries.len()).then_some(summary));
                    record.summaries[place].held_by.push(ledger);
                }
            }
            record.unchecked.retain(|id, _| !places.contains_key(id));
            let is_unconfirmed =
                |it: &mut EvidenceSummary| it.rests_on_retired_key && it.validators.is_empty();
            record.retired = record.summaries.extract_if(.., is_unconfirmed).collect();
            record.unchecked.extend(record.retired.iter().map(|it| (it.id, it.held_by[0])));
            Ok(Arc::new(record))
        };
        self.evidence.or(fetch).await
    }

    /// What `ledger` has recorded, and any change that it has carried out against the chain.
    async fn held_by(&self, ledger: LedgerId) -> Option<HeldEvidence> {
        let rivals = timeout(CHECK_TIMEOUT, self.rival_changes(ledger));
        let (held, rivals) = join(self.summaries_of(ledger, CHECK_TIMEOUT), rivals).await;
        let mut held = held?;
        match rivals {
            Ok(Ok(rivals)) => held.summaries.extend(rivals),
            _ => held.is_whole = false,
        }
        Some(held)
    }

    /// Evidence from the change by which `ledger` has left this reader's chain of committees, if any.
    async fn rival_changes(&self, ledger: LedgerId) -> Result<Option<EvidenceSummary>, Error> {
        let tip = self.tip(ledger).await?;
        let mut chain = self.committees.get();
        if !chain.contains(tip.epoch, tip.committee) {
            join_all(self.network.ledgers().map(async |it| {
                self.committee_history(it, self.tip(it).await.ok().as_deref()).await
            }))
            .await;
            chain = self.committees.get();
        }
        if chain.contains(tip.epoch, tip.committee) {
            return Ok(None);
        }
        let changes = Vec::from_iter(chain.changes().iter().map(|it| it.change.clone()));
        for from in
            (chain.anchor().epoch.0..chain.epoch().min(tip.epoch).0).step_by(EPOCHS_PER_READ)
        {
            let page = self.ledger(ledger)?.chain.source.handovers(Epoch(from)).await?;
            if let Some(rivals) = RivalChanges::find(&changes, &page.changes) {
                return Ok(self.verified_summary(EvidenceFile::Changes(rivals)).await);
            }
        }
        Ok(None)
    }

    /// The valid chains by which the ledgers have reached the committee that `checkpoint` names.
    pub async fn chains_to(&self, checkpoint: &Checkpoint) -> Vec<Chain> {
        let shown = join_all(self.network.ledgers().map(|it| self.chain_to(checkpoint, it))).await;
        shown.into_iter().flatten().flatten().collect()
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
        Ok(self.summary(piece, chain, holder).await)
    }

    /// The valid pieces that `holder` has, and the ids of those that could not be checked within `limit`.
    pub(crate) async fn summaries_of(
        &self,
        holder: LedgerId,
        limit: Duration,
    ) -> Option<HeldEvidence> {
        let (deadline, ledger) = (Instant::now() + limit, &self.ledgers[holder.index()]);
        let mut pieces = timeout_at(deadline, ledger.destination.evidence()).await.ok()?.ok()?;
        let ids = Vec::from_iter(pieces.iter().map(Evidence::id));
        let mut known = self.verified.lock().get(&holder).cloned().unwrap_or_default();
        pieces.retain(|piece| !known.contains_key(&piece.id()));
        // A long chain must not hide the evidence against the committee that began it.
        pieces.sort_by_cached_key(|piece| piece.subject().epoch);
        let mut unchecked = BTreeSet::from_iter(pieces.iter().map(Evidence::id));
        let mut open = unchecked.clone();
        let check_all = async {
            let mut chains = BTreeMap::new();
            for piece in pieces {
                let Checkpoint { source, era, epoch, committee, .. } = piece.subject();
                let chain = match chains.entry((piece.is_fork(), source, era, epoch, committee)) {
                    Entry::Occupied(known) => Clone::clone(known.get()),
                    Entry::Vacant(new) => new.insert(self.chain_for(&piece, holder).await).clone(),
                };
                let (id, Ok(chain)) = (piece.id(), chain) else { continue };
                if let Some(chain) = chain
                    && let Some(summary) = self.summary(piece, chain, holder).await
                {
                    known.insert(id, summary);
                    unchecked.remove(&id);
                    open.remove(&id);
                } else if let Ok(tip) = self.tip(holder).await
                    && tip.adopted.get(source.index()).is_some_and(|adopted| *adopted > era)
                {
                    // An adoption drops the handovers of the era before, so no chain will come.
                    open.remove(&id);
                }
            }
        };
        timeout_at(deadline, check_all).await.ok();
        let summaries = Vec::from_iter(ids.iter().filter_map(|id| known.remove(id)));
        self.verified
            .lock()
            .insert(holder, summaries.iter().map(|it| (it.id, it.clone())).collect());
        Some(HeldEvidence { summaries, unchecked, is_whole: open.is_empty() })
    }

    /// Makes the file of a piece that `holder` has, with the keys that signed it, and verifies that.
    async fn summary(
        &self,
        piece: Evidence,
        chain: Chain,
        holder: LedgerId,
    ) -> Option<EvidenceSummary> {
        let (network, source, id) = (self.network.latest(), piece.source(), piece.id());
        let (is_dispute, known) = (piece.is_dispute(), network.genesis().ring.clone());
        let (needed, mut file) = verify(move || {
            let roots = anchored_genesis(&network);
            let needed = EvidenceKeys::of(&piece, &chain, &roots);
            let keys =
                network.offline_key_proofs(&roots.at_revision(source, needed.chain), &[source]);
            Ok((needed, OfflineEvidence::new(piece, Chain { keys, ..chain })))
        })
        .await?;
        if is_dispute && needed.headers != Some(needed.chain) {
            file.revisions = match needed.headers {
                Some(number) => known.revisions(source)[..number as usize].into(),
                None => {
                    self.ledger(holder).ok()?.destination.revisions_of_dispute(id).await.ok()?
                }
            };
        }
        self.verified_summary(EvidenceFile::Attestations(file)).await
    }

    async fn verified_summary(&self, file: EvidenceFile) -> Option<EvidenceSummary> {
        let network = self.network.latest();
        verify(move || EvidenceSummary::new(&file, &anchored_genesis(&network))).await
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
        match self.chain_to(&evidence.subject(), holder).await? {
            None => self.chain_to(&evidence.subject(), evidence.source()).await,
            shown => Ok(shown),
        }
    }

    /// Fetches the chain by which `ledger` reached the committee that `checkpoint` names, if it has
    /// a valid one. The source supplies the handovers from before their lane began. Each handover is
    /// verified before the next is requested.
    async fn chain_to(
        &self,
        checkpoint: &Checkpoint,
        ledger: LedgerId,
    ) -> Result<Option<Chain>, LedgerError> {
        let Checkpoint { source, era, epoch, committee, .. } = *checkpoint;
        let ends = self.ledgers.get(ledger.index()).zip(self.ledgers.get(source.index()));
        let Some((ledger, origin)) = ends else { return Ok(None) };
        let Some(admission) = self.network.admission(source) else { return Ok(None) };
        let (ledger, mut chain) = (&ledger.destination, Chain::from(admission));
        if era > Era(0) {
            let link = ledger.chain_link(source, era, Epoch(0)).await?;
            chain.recovery = link.and_then(|it| it.recovery);
        }
        let network = self.network.latest();
        let start = verify(move || {
            let roots = anchored_genesis(&network);
            let number = revisions_of(&chain, source, &roots).next().unwrap_or_default();
            let then = roots.at_revision(source, number);
            let state = EpochState::from_chain(&then, source, &chain)?;
            Ok((Chain { keys: network.offline_key_proofs(&then, &[source]), ..chain }, Some(state)))
        });
        let Some((mut chain, mut reached)) = start.await else { return Ok(None) };
        while let Some(term) = reached.take_if(|it| it.era() == era && it.epoch() < epoch) {
            let mut link = ledger.chain_link(source, era, term.epoch().next()).await?;
            if link.as_ref().is_some_and(|it| it.handovers.is_empty()) {
                link = origin.destination.chain_link(source, era, term.epoch().next()).await?;
            }
            let Some(handover) = link.and_then(|mut it| it.handovers.pop()) else { break };
            chain.handovers.push(handover.clone());
            let genesis = self.network.genesis().clone();
            reached = verify(move || term.apply_handover(&handover, &genesis)).await;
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
