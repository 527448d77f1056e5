//! The stand-in as a [`Destination`].

use std::{collections::HashSet, ops::Range};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tidewater_books::{Applied, Block, Entry, Item};
use tidewater_proof::{
    Certificate, Decode, Delivery, Digest, Encode, Evidence, Finality, Genesis, Height, LedgerId,
    Sequence, Submission, quorum,
};
use tidewater_wire::{
    Destination, HANDOVERS_PER_PAGE, Inbound, Recipients, Relayed, Reliance, Unanswered,
    async_trait, pb,
};
use tokio::task::spawn_blocking;

use super::{StandIn, inbound::inbound, testimony::Testimony, uplinks::Uplinks};
use crate::{
    blocks::{FinalBlock, blocks},
    miss::Miss,
    replicas::{Replicas, Route, Stub},
};

/// The most evidence that is taken from one replica, in pieces and in bytes.
const MAX_PIECES: usize = 4096;
const MAX_BYTES: usize = 64 << 20;
/// More BLS keys than a block can hold. Decoding them takes about a second, so it gets a thread.
const MAX_KEYS: usize = 1 << 14;

#[async_trait]
impl Destination for StandIn {
    fn ledger(&self) -> LedgerId {
        self.replicas.ledger
    }

    async fn submit(&self, submission: Submission) -> Relayed {
        self.uplinks
            .get_or_init(|| Uplinks::start(&self.replicas, Replicas::bulk_stub))
            .send(submission.to_bytes())
            .await
    }

    fn send_bundle(&self, deliveries: Vec<Delivery>, recipients: Recipients) {
        let links =
            self.bundle_links.get_or_init(|| Uplinks::start(&self.replicas, Replicas::stub));
        let leader = self.leader.lock().filter(|_| recipients == Recipients::Leader);
        links.send_bundle(deliveries.iter().map(Encode::to_bytes).collect(), leader);
    }

    fn inbound(&self, certificates_of: &[LedgerId]) -> BoxStream<'static, Inbound> {
        inbound(&self.replicas, certificates_of, self.leader.clone())
    }

    async fn claim(
        &self,
        source: LedgerId,
        size: u64,
    ) -> Result<Option<Range<Sequence>>, Unanswered> {
        let question = |mut stub: Stub| async move {
            let reply = stub.claim(pb::ClaimRequest { source: source.0.into(), size }).await?;
            let granted = reply.into_inner().granted;
            let sensible = granted.is_none_or(|span| span.start < span.end && span.end <= size);
            Miss::unless(sensible, "a grant outside the lane")?;
            Ok(granted.map(Range::from))
        };
        // Each replica keeps its own claims, so a lane's relayers must all ask the same one.
        self.replicas.ask(Route::Meeting(source.index()), question).await
    }

    async fn evidence(&self) -> Result<Vec<Evidence>, Unanswered> {
        let enough = |lists: &[_]| lists.len() >= quorum(self.replicas.len());
        let lists = self.replicas.gather(all_evidence, enough).await?;
        let (genesis, sound) = (self.replicas.genesis.clone(), self.sound.clone());
        let verify_all = move || {
            let (mut seen, mut evidence) = (HashSet::new(), Vec::new());
            for list in lists {
                let fresh = list.into_iter().filter(|bytes| seen.insert(bytes.clone()));
                evidence.extend(fresh.map_while(|bytes| verify_evidence(&genesis, &sound, bytes)));
            }
            evidence
        };
        spawn_blocking(verify_all).await.map_err(|error| Unanswered::Unavailable(error.to_string()))
    }

    async fn trusted_certificates(&self, pages: &[usize]) -> Result<Vec<Certificate>, Unanswered> {
        let limit = self.replicas.genesis.ledgers.len() * (HANDOVERS_PER_PAGE + 2);
        let question = |mut stub: Stub| async move {
            let pages = pages.iter().map(|&page| page as u64).collect();
            let reply = stub.trusted_certificates(pb::TrustedCertificatesRequest { pages }).await?;
            let certificates = reply.into_inner().certificates;
            Miss::unless(certificates.len() <= limit, "too many certificates")
                .map(|()| certificates)
        };
        let enough = |lists: &[_]| lists.len() >= quorum(self.replicas.len());
        let lists = self.replicas.gather(question, enough).await?;
        // A lane that took a forgery takes nothing true after it, so honest replicas soon agree.
        Ok(Testimony::of(&self.replicas).sift(lists, |_| false))
    }

    fn reliances(&self, from: Height) -> BoxStream<'static, (Height, Vec<Reliance>)> {
        let reliance = |entry| match entry {
            Entry::Applied(Applied { source, certified, head, .. }) => {
                Some(Reliance::Head { source, certified, head })
            }
            Entry::Acknowledged { source, certified, count } => {
                Some(Reliance::Count { source, certified, count })
            }
            Entry::Followed { .. } => Some(Reliance::Handover),
            _ => None,
        };
        let of_block = move |FinalBlock { finality, entries }| {
            (finality.header().height, entries.into_iter().filter_map(reliance).collect())
        };
        blocks(self.replicas.clone(), Some(from)).map(of_block).boxed()
    }

    async fn submissions(&self, height: Height) -> Result<Vec<Submission>, Unanswered> {
        let question = |mut stub: Stub| async move {
            let request = pb::FollowRequest { from_height: height.0, with_blocks: true };
            let reply = stub.follow(request).await?.into_inner().message().await?;
            let reply = reply.ok_or(Miss::NotYet)?;
            let finality = self.replicas.verify(&Finality::from_bytes(reply.finality)?)?;
            let block = spawn_blocking(|| Block::with_keys_up_to(MAX_KEYS, reply.block)).await;
            let (header, block) = (finality.header(), block.map_err(|_| Miss::NotYet)??);
            Miss::unless(
                (header.height, header.block) == (height, block.digest()),
                "another block",
            )?;
            // A block's digest covers its deliveries' bodies only through their proofs.
            for delivery in block.deliveries() {
                delivery.excerpt.verify_under(&delivery.certificate.checkpoint)?;
            }
            let submissions = block.items.into_iter().filter_map(|item| match item {
                Item::Submission(submission) => Some(Submission::clone(&submission)),
                Item::Transaction(_) => None,
            });
            Ok(submissions.collect())
        };
        self.replicas.ask(Route::Bulk, question).await
    }
}

fn verify_evidence(
    genesis: &Genesis,
    sound: &Mutex<HashSet<Digest>>,
    bytes: Bytes,
) -> Option<Evidence> {
    let digest = Digest::of(&bytes);
    let evidence = Evidence::with_keys_up_to(MAX_KEYS, bytes).ok()?;
    if !sound.lock().contains(&digest) {
        evidence.verify(genesis).ok()?;
        let mut sound = sound.lock();
        if sound.len() < MAX_PIECES {
            sound.insert(digest);
        }
    }
    Some(evidence)
}

async fn all_evidence(mut stub: Stub) -> Result<Vec<Bytes>, Miss> {
    let mut list = Vec::new();
    while list.len() < MAX_PIECES && list.iter().map(Bytes::len).sum::<usize>() < MAX_BYTES {
        let page = stub.evidence(pb::EvidenceRequest { skip: list.len() as u64 }).await?;
        match page.into_inner().evidence {
            page if page.is_empty() => break,
            page => list.extend(page),
        }
    }
    list.truncate(MAX_PIECES);
    Ok(list)
}
