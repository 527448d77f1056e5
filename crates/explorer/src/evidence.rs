//! The evidence that the ledgers have on record, each piece verified from genesis.
//!
//! A ledger keeps a piece without a chain, and a captured one can invent committees. So a piece is
//! left out unless its source, or a ledger that holds it, shows a valid chain to its committee.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_client::Error;
use tidewater_proof::{
    Chain, Checkpoint, Digest, Epoch, Era, Evidence, LedgerId, OfflineEvidence, Refusal, Term,
};
use tidewater_wire::Unanswered;
use tokio::{task::spawn_blocking, time::timeout};

use crate::{Charge, Observer};

/// How long the pieces of one ledger may take to check. The rest wait for the next call.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// All the ledgers' evidence.
#[derive(Default)]
pub struct Record {
    /// Each piece once, in the order in which the ledgers recorded them.
    pub charges: Vec<Charge>,
    /// The ledgers that did not answer, or whose evidence could not all be checked.
    pub silent: Vec<LedgerId>,
}

/// By holder, the pieces of its last answer that were found valid.
pub(crate) type Verified = Mutex<BTreeMap<LedgerId, BTreeMap<Digest, Charge>>>;

impl Observer {
    /// Fails if no ledger answers.
    pub async fn evidence(&self) -> Result<Arc<Record>, Error> {
        let fetch = async {
            let ledgers = self.network.genesis().ledger_ids();
            let held = join_all(ledgers.map(async |it| (it, self.charges_of(it).await))).await;
            if held.iter().all(|(_, (charges, is_whole))| charges.is_empty() && !is_whole) {
                return Err(Unanswered::Unavailable("no ledger answers".into()).into());
            }
            let (mut record, mut places) = (Record::default(), BTreeMap::new());
            for (ledger, (charges, is_whole)) in held {
                record.silent.extend((!is_whole).then_some(ledger));
                for charge in charges {
                    let place = *places.entry(charge.id).or_insert(record.charges.len());
                    record.charges.extend((place == record.charges.len()).then_some(charge));
                    record.charges[place].held_by.push(ledger);
                }
            }
            Ok(Arc::new(record))
        };
        self.evidence.or(fetch).await
    }

    /// The valid pieces that `holder` has, and whether those are all.
    async fn charges_of(&self, holder: LedgerId) -> (Vec<Charge>, bool) {
        let Ok(mut pieces) = self.ledgers[holder.index()].destination.evidence().await else {
            return (Vec::new(), false);
        };
        let ids = Vec::from_iter(pieces.iter().map(Evidence::id));
        let mut known = self.verified.lock().get(&holder).cloned().unwrap_or_default();
        pieces.retain(|piece| !known.contains_key(&piece.id()));
        // A long chain must not hide the evidence against the committee that began it.
        pieces.sort_by_cached_key(|piece| piece.subject().epoch);
        let check_all = async {
            let (mut chains, mut is_whole) = (BTreeMap::new(), true);
            for piece in pieces {
                let Checkpoint { source, era, epoch, committee, .. } = piece.subject();
                let chain = match chains.entry((source, era, epoch, committee)) {
                    _ if piece.is_fork() => Ok(Some(Chain::EMPTY)),
                    Entry::Occupied(known) => Clone::clone(known.get()),
                    Entry::Vacant(new) => match self.chain_to(&piece, holder).await {
                        Ok(None) => new.insert(self.chain_to(&piece, source).await).clone(),
                        shown => new.insert(shown).clone(),
                    },
                };
                is_whole &= chain.is_ok();
                let Ok(Some(chain)) = chain else { continue };
                let (id, genesis) = (piece.id(), self.network.genesis().clone());
                let charge =
                    verify(move || Charge::new(&OfflineEvidence::new(piece, chain), &genesis));
                known.extend(charge.await.map(|charge| (id, charge)));
            }
            is_whole
        };
        let is_whole = timeout(CHECK_TIMEOUT, check_all).await.unwrap_or(false);
        let charges = Vec::from_iter(ids.iter().filter_map(|id| known.remove(id)));
        self.verified.lock().insert(holder, charges.iter().map(|it| (it.id, it.clone())).collect());
        (charges, is_whole)
    }

    /// The chain by which `ledger` came to the committee that `evidence` accuses, if it has a valid
    /// one. Each link is verified before the next is asked for.
    async fn chain_to(
        &self,
        evidence: &Evidence,
        ledger: LedgerId,
    ) -> Result<Option<Chain>, Unanswered> {
        let Checkpoint { source, era, epoch, committee, .. } = evidence.subject();
        let Some(ledger) = self.ledgers.get(ledger.index()) else { return Ok(None) };
        let (ledger, mut chain) = (&ledger.destination, Chain::EMPTY);
        if era > Era(0) {
            let link = ledger.chain_link(source, era, Epoch(0)).await?;
            chain.recovery = link.and_then(|it| it.recovery);
        }
        let (genesis, start) = (self.network.genesis().clone(), chain.clone());
        let mut reached = verify(move || Term::reached(&genesis, source, &start)).await;
        while let Some(term) = reached.take_if(|it| it.era() == era && it.epoch() < epoch) {
            let link = ledger.chain_link(source, era, term.epoch().next()).await?;
            let Some(handover) = link.and_then(|mut it| it.handovers.pop()) else { break };
            chain.handovers.push(handover.clone());
            reached = verify(move || term.follow(&handover)).await;
        }
        let claimed = (era, epoch, committee);
        let is_claimed = |it: Term| (it.era(), it.epoch(), it.committee().digest()) == claimed;
        Ok(reached.is_some_and(is_claimed).then_some(chain))
    }
}

async fn verify<T: Send + 'static>(
    check: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
) -> Option<T> {
    spawn_blocking(check).await.ok()?.ok()
}
