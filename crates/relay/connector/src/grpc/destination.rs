//! The stand-in as a [`Destination`].

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    time::{Instant, SystemTime},
};

use bytes::Bytes;
use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    Certificate, Chain, Decode, Delivery, Encode, Epoch, Era, Evidence, Height, LedgerId,
    MAX_MEMBERS, Sequence, Submission, quorum,
};
use tokio::task::spawn_blocking;

use super::{GrpcLedger, inbound::inbound, uploads::Uplinks};
use crate::{
    Destination, HANDOVERS_PER_PAGE, Inbound, LedgerError, SubmitResult, pb,
    replicas::{DEADLINE, ReplicaError, Replicas, Route, Stub},
};

/// The most evidence that is taken from one replica, in pieces and in bytes.
const MAX_PIECES: usize = 4096;
const MAX_BYTES: usize = 64 << 20;
/// How many of a replica's trusted certificates come before its page of handovers.
const NEWEST_CERTIFICATES: usize = 3;
/// For how many seconds one replica shares out a lane's backlog. Each change may cost a few chunks
/// that are carried twice, and so may a difference between relayers' clocks.
const CLAIM_TURN_S: u64 = 5;

#[async_trait]
impl Destination for GrpcLedger {
    fn ledger(&self) -> LedgerId {
        self.replicas.ledger
    }

    async fn submit(&self, submission: Submission) -> SubmitResult {
        self.uplinks
            .get_or_init(|| Uplinks::start(&self.replicas, Replicas::bulk_stub))
            .send(submission.to_bytes())
            .await
    }

    fn send_bundle(&self, deliveries: Vec<Delivery>) {
        let links =
            self.bundle_links.get_or_init(|| Uplinks::start(&self.replicas, Replicas::stub));
        links.send_bundle(deliveries.iter().map(Encode::to_bytes).collect());
    }

    fn inbound(&self, certificates_of: &[LedgerId]) -> BoxStream<'static, Inbound> {
        inbound(&self.replicas, certificates_of)
    }

    async fn claim(
        &self,
        source: LedgerId,
        size: u64,
    ) -> Result<Option<Range<Sequence>>, LedgerError> {
        let question = |stub: Stub| async move {
            let reply =
                stub.relay().claim(pb::ClaimRequest { source: source.0.into(), size }).await?;
            let granted = reply.into_inner().granted;
            let sensible = granted.is_none_or(|span| span.start < span.end && span.end <= size);
            ReplicaError::unless(sensible, "a grant outside the lane")?;
            Ok(granted.map(Range::from))
        };
        // Each replica keeps its own claims, so a lane's relayers should all ask the same one. No
        // grant proves itself, so the replicas take turns, and a faulty one costs only its own turns.
        let turn = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / CLAIM_TURN_S;
        self.replicas.ask(Route::Meeting(source.index() + turn as usize), question).await
    }

    async fn evidence(&self) -> Result<Vec<Evidence>, LedgerError> {
        let enough = |lists: &[_]| lists.len() >= quorum(self.replicas.len());
        let lists = self.replicas.gather(all_evidence, enough).await?;
        let pieces = distinct(&lists, self.replicas.witnesses(), 0);
        // The thread cannot be cancelled, and a captured ledger can list a minute's worth of keys.
        let deadline = Instant::now() + 3 * DEADLINE;
        let decoded = decode(move || {
            let decode = |piece| Evidence::with_keys_up_to(MAX_MEMBERS, piece).ok();
            let in_time = |evidence| (Instant::now() < deadline).then_some(evidence);
            pieces.into_iter().map_while(decode).map(in_time).collect::<Option<_>>()
        });
        decoded.await?.ok_or_else(|| LedgerError::Unavailable("it lists too much evidence".into()))
    }

    async fn trusted_certificates(
        &self,
        source: LedgerId,
        page: Range<usize>,
    ) -> Result<Vec<Certificate>, LedgerError> {
        let page = Some(pb::Span { start: page.start as u64, end: page.end as u64 });
        let request = pb::TrustedCertificatesRequest { source: source.0.into(), page };
        let question = |stub: Stub| async move {
            let certificates =
                stub.relay().trusted_certificates(request).await?.into_inner().certificates;
            let fits = certificates.len() <= NEWEST_CERTIFICATES + HANDOVERS_PER_PAGE;
            ReplicaError::unless(fits, "too many certificates").map(|()| certificates)
        };
        let enough = |lists: &[_]| lists.len() >= quorum(self.replicas.len());
        let lists = self.replicas.gather(question, enough).await?;
        // A forger can replace the newest in every block, so that no two replicas report the same.
        let certificates = distinct(&lists, self.replicas.witnesses(), NEWEST_CERTIFICATES);
        decode(|| certificates.into_iter().flat_map(Certificate::from_bytes).collect()).await
    }

    async fn chain_link(
        &self,
        source: LedgerId,
        era: Era,
        epoch: Epoch,
    ) -> Result<Option<Chain>, LedgerError> {
        let request = pb::ChainLinkRequest { source: source.0.into(), era: era.0, epoch: epoch.0 };
        let question = |stub: Stub| async move {
            let reply = stub.relay().chain_link(request).await?.into_inner();
            Ok((Height(reply.height), reply.link))
        };
        let link = self.replicas.agree(question).await?;
        decode(|| Chain::with_keys_up_to(MAX_MEMBERS, link?).ok()).await
    }
}

/// In order and once each, the items that are in `witnesses` lists, or among the `lone` first of one.
fn distinct(lists: &[Vec<Bytes>], witnesses: usize, lone: usize) -> Vec<Bytes> {
    let mut counts = HashMap::<&Bytes, usize>::new();
    for item in lists.iter().flat_map(HashSet::<&Bytes>::from_iter) {
        *counts.entry(item).or_default() += 1;
    }
    let mut items = Vec::from_iter(lists.iter().flat_map(|list| list.iter().enumerate()));
    items.retain(|(place, item)| *place < lone || counts[item] >= witnesses);
    items.sort_by_key(|(place, _)| *place);
    items.into_iter().filter_map(|(_, item)| counts.remove(item).map(|_| item.clone())).collect()
}

/// Keys are slow to decode, and the caller's thread serves other ledgers too.
async fn decode<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, LedgerError> {
    spawn_blocking(work).await.map_err(|error| LedgerError::Unavailable(error.to_string()))
}

async fn all_evidence(stub: Stub) -> Result<Vec<Bytes>, ReplicaError> {
    let mut list = Vec::new();
    while list.len() < MAX_PIECES && list.iter().map(Bytes::len).sum::<usize>() < MAX_BYTES {
        let page = stub.relay().evidence(pb::EvidenceRequest { skip: list.len() as u64 }).await?;
        match page.into_inner().evidence {
            page if page.is_empty() => break,
            page => list.extend(page),
        }
    }
    list.truncate(MAX_PIECES);
    Ok(list)
}
