//! The evidence that the ledgers have on record, each piece verified from genesis.
//!
//! A ledger keeps a piece without a chain, and a captured one can invent committees. So a piece is
//! left out unless its source, or a ledger that holds it, shows a valid chain to its committee.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_ledger_client::Error;
use tidewater_net::LedgerError;
use tidewater_protocol::{
    Chain, Checkpoint, Digest, Epoch, EpochState, Era, Evidence, LedgerId, OfflineEvidence,
    VerifyError,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use crate::{Charge, Observer};

/// How long the pieces of one ledger may take to check. Of the rest, only the ids are shown.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// All the ledgers' evidence.
#[derive(Default)]
pub struct Record {
    /// Each piece once, in the order in which the ledgers recorded them.
    pub charges: Vec<Charge>,
    /// The ledgers that did not answer, or whose evidence could not all be checked.
    pub silent: Vec<LedgerId>,
    /// The ids of the pieces that could not be checked in time, each with a ledger that holds it.
    /// See [`Observer::check_evidence`].
    pub unchecked: BTreeMap<Digest, LedgerId>,
}

/// By holder, the pieces of its last answer that were found valid.
pub(crate) type Verified = Mutex<BTreeMap<LedgerId, BTreeMap<Digest, Charge>>>;

impl Observer {
    /// Fails if no ledger answers.
    pub async fn evidence(&self) -> Result<Arc<Record>, Error> {
        let fetch = async {
            let ledgers = self.network.genesis().ledger_ids();
            let held =
                join_all(ledgers.map(async |it| (it, self.charges_of(it, CHECK_TIMEOUT).await)))
                    .await;
            if held.iter().all(|(_, held)| held.is_none()) {
                return Err(LedgerError::Unavailable("no ledger answers".into()).into());
            }
            let (mut record, mut places) = (Record::default(), BTreeMap::new());
            for (ledger, held) in held {
                let is_whole = held.as_ref().is_some_and(|(_, unchecked)| unchecked.is_empty());
                record.silent.extend((!is_whole).then_some(ledger));
                let (charges, unchecked) = held.unwrap_or_default();
                record.unchecked.extend(unchecked.into_iter().map(|id| (id, ledger)));
                for charge in charges {
                    let place = *places.entry(charge.id).or_insert(record.charges.len());
                    record.charges.extend((place == record.charges.len()).then_some(charge));
                    record.charges[place].held_by.push(ledger);
                }
            }
            record.unchecked.retain(|id, _| !places.contains_key(id));
            Ok(Arc::new(record))
        };
        self.evidence.or(fetch).await
    }

    /// Checks one piece that `holder` has, however long that takes: a guilty quorum chooses the length
    /// of its chain. `None` if there is no such piece, or it is invalid.
    pub async fn check_evidence(
        &self,
        holder: LedgerId,
        id: Digest,
    ) -> Result<Option<Charge>, Error> {
        let pieces = self.ledgers[holder.index()].destination.evidence().await?;
        let Some(piece) = pieces.into_iter().find(|it| it.id() == id) else { return Ok(None) };
        let Some(chain) = self.chain_for(&piece, holder).await? else { return Ok(None) };
        Ok(self.charge(piece, chain).await)
    }

    /// The valid pieces that `holder` has, and the ids of those that could not be checked within `limit`.
    pub(crate) async fn charges_of(
        &self,
        holder: LedgerId,
        limit: Duration,
    ) -> Option<(Vec<Charge>, BTreeSet<Digest>)> {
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
                    known.extend(self.charge(piece, chain).await.map(|charge| (id, charge)));
                }
                unchecked.remove(&id);
            }
        };
        timeout_at(deadline, check_all).await.ok();
        let charges = Vec::from_iter(ids.iter().filter_map(|id| known.remove(id)));
        self.verified.lock().insert(holder, charges.iter().map(|it| (it.id, it.clone())).collect());
        Some((charges, unchecked))
    }

    async fn charge(&self, piece: Evidence, chain: Chain) -> Option<Charge> {
        let genesis = self.network.genesis().clone();
        verify(move || Charge::new(&OfflineEvidence::new(piece, chain), &genesis)).await
    }

    /// The chain that `evidence` needs, as its `holder` shows it, or else its source.
    async fn chain_for(
        &self,
        evidence: &Evidence,
        holder: LedgerId,
    ) -> Result<Option<Chain>, LedgerError> {
        if evidence.is_fork() {
            return Ok(Some(Chain::EMPTY));
        }
        match self.chain_to(evidence, holder).await? {
            None => self.chain_to(evidence, evidence.source()).await,
            shown => Ok(shown),
        }
    }

    /// The chain by which `ledger` came to the committee that `evidence` accuses, if it has a valid
    /// one. Each link is verified before the next is asked for.
    async fn chain_to(
        &self,
        evidence: &Evidence,
        ledger: LedgerId,
    ) -> Result<Option<Chain>, LedgerError> {
        let Checkpoint { source, era, epoch, committee, .. } = evidence.subject();
        let Some(ledger) = self.ledgers.get(ledger.index()) else { return Ok(None) };
        let (ledger, mut chain) = (&ledger.destination, Chain::EMPTY);
        if era > Era(0) {
            let link = ledger.chain_link(source, era, Epoch(0)).await?;
            chain.recovery = link.and_then(|it| it.recovery);
        }
        let (genesis, start) = (self.network.genesis().clone(), chain.clone());
        let mut reached = verify(move || EpochState::reached(&genesis, source, &start)).await;
        while let Some(term) = reached.take_if(|it| it.era() == era && it.epoch() < epoch) {
            let link = ledger.chain_link(source, era, term.epoch().next()).await?;
            let Some(handover) = link.and_then(|mut it| it.handovers.pop()) else { break };
            chain.handovers.push(handover.clone());
            reached = verify(move || term.follow(&handover)).await;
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
