//! Questions about the past: receipts. "Not yet" and "pruned" are told apart wherever
//! the replica can know, which it cannot for a transaction id once any history is gone.
//!
//! A replica says "not yet" only of what is in no block that it has signed. A receipt has a quorum's
//! signatures, so a quorum of such answers cannot contradict one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_rpc::pb::{self, ACKNOWLEDGEMENT_BLOCKS, MAX_FOLLOWING, lookup_request};
use tidewater_ledger_state::{
    AccountId, Applied, LedgerEvent, Receipt, TransactionEvent, TransactionResult, event_leaves,
};
use tidewater_ledger_store::{Lookup, Store};
use tidewater_net::tonic::Status;
use tidewater_protocol::{
    Decode, Digest, Encode, Header, Height, InclusionProver, LedgerId, MemoryTree, Sequence,
    SignedHeader,
};

use super::{Answer, Connection, RpcState};

/// Most questions are about the last few blocks, whose trees are then built once.
const PAGES: usize = 32;
const PAGE_ENTRIES: usize = 1 << 16;
/// How many deliveries are kept ready for inclusion proofs. Each may be a few megabytes.
const PROVERS: usize = 16;
/// No more receipts follow in one reply once their entries have so many bytes.
const FOLLOWING_BYTES: usize = 256 << 10;
/// Nor once they have taken this long, so that a busy replica still replies before its caller gives up.
const FOLLOWING_TIME: Duration = Duration::from_millis(250);

/// One sealed block's entries, ready to be proved.
struct Page {
    finality: SignedHeader,
    entries: Vec<LedgerEvent>,
    tree: MemoryTree,
}

#[derive(Default)]
pub struct Pages(Mutex<VecDeque<Arc<Page>>>);

/// The deliveries most recently asked about, by the height and the index of their entry.
#[derive(Default)]
pub struct Provers(Mutex<VecDeque<(Height, u64, Arc<InclusionProver>)>>);

#[derive(Clone, Copy)]
pub enum Subject {
    Nonce(AccountId, u64),
    Transaction(Digest),
    Message(LedgerId, Sequence),
    Sender(LedgerId, Sequence),
    Acknowledgement(LedgerId, Sequence),
}

impl Subject {
    pub fn is_in(self, entry: &LedgerEvent) -> bool {
        match (self, entry) {
            (
                Self::Nonce(by, used),
                LedgerEvent::Transaction(TransactionEvent { account, nonce, .. }),
            ) => (by, used) == (*account, *nonce),
            (Self::Transaction(sought), LedgerEvent::Transaction(TransactionEvent { id, .. })) => {
                sought == *id
            }
            (Self::Message(source, sequence), LedgerEvent::Applied(applied)) => {
                applied.source == source && applied.sequences.contains(&sequence)
            }
            (
                Self::Sender(destination, sequence),
                LedgerEvent::Transaction(TransactionEvent {
                    result: TransactionResult::Accepted(spans),
                    ..
                }),
            ) => spans
                .iter()
                .any(|it| it.destination == destination && it.sequences.contains(&sequence)),
            (
                Self::Acknowledgement(by, sequence),
                LedgerEvent::Acknowledged { source, count, .. },
            ) => by == *source && sequence.0 < *count,
            _ => false,
        }
    }
}

/// For what has no index, since that would cost every block something.
fn scan(
    store: &Store,
    subject: Subject,
    from: u64,
) -> tidewater_ledger_store::Result<Lookup<Height>> {
    for height in (from..from.saturating_add(ACKNOWLEDGEMENT_BLOCKS)).map(Height) {
        match store.record(height)? {
            Lookup::Found(record) if !record.entries.iter().any(|entry| subject.is_in(entry)) => {}
            found => return Ok(found.map(|_| height)),
        }
    }
    Ok(Lookup::NotYet)
}

impl RpcState {
    pub(super) async fn lookup(
        self: &Arc<Self>,
        visitor: &Connection,
        request: pb::LookupRequest,
    ) -> Answer<pb::LookupReply> {
        let signed = self.replica.progress.executed().height;
        let subject = self.subject(request.subject.clone())?;
        // A block that is signed and not yet sealed may be sealed elsewhere. Its absence is no answer.
        let is_sealed = self.frontend.tip()?.block.height >= signed;
        let mut reply = self.search(visitor, subject, request.clone()).await?;
        if request.with_following {
            reply.following = self.following(visitor, reply.entry.clone()).await;
        }
        if is_sealed || reply.held() == pb::Held::Here {
            return Ok(reply);
        }
        match self.frontend.wait_until_final(signed).await {
            Ok(()) => self.search(visitor, subject, request).await,
            // That a transaction has arrived stays true, and says nothing of its outcome.
            Err(_) if request.with_arrival => self.absent(pb::Held::Unknown, reply.arrived_ms),
            Err(behind) => Err(behind),
        }
    }

    /// The receipts that come after `entry` on its lane. Each takes its own turn for a thread.
    async fn following(
        self: &Arc<Self>,
        visitor: &Connection,
        mut entry: Bytes,
    ) -> Vec<pb::FollowingReceipt> {
        let (mut replies, mut bytes, began) = (Vec::new(), 0, Instant::now());
        while replies.len() < MAX_FOLLOWING
            && bytes < FOLLOWING_BYTES
            && began.elapsed() < FOLLOWING_TIME
            && let Ok(LedgerEvent::Applied(last)) = LedgerEvent::from_bytes(entry)
            && let next = Subject::Message(last.source, last.sequences.end)
            && let Ok(reply) = self.search(visitor, next, Default::default()).await
            && reply.held() == pb::Held::Here
        {
            (bytes, entry) = (bytes + reply.entry.len(), reply.entry.clone());
            let pb::LookupReply { finality, entry, index, path, .. } = reply;
            replies.push(pb::FollowingReceipt { finality, entry, index, path });
        }
        replies
    }

    async fn search(
        self: &Arc<Self>,
        visitor: &Connection,
        subject: Subject,
        request: pb::LookupRequest,
    ) -> Answer<pb::LookupReply> {
        let has_happened = match subject {
            Subject::Nonce(account, nonce) => {
                self.settled(visitor, move |books| books.has_used(account, nonce)).await?.1
            }
            Subject::Message(source, sequence) => {
                sequence.0 < self.frontend.tip()?.finality.header().applied[source.index()]
            }
            _ => true,
        };
        // Before the search, so that a transaction is seen that leaves the pool meanwhile.
        let arrived_ms = match subject {
            Subject::Transaction(id) if request.with_arrival => {
                self.replica.mempool.lock().transactions.arrived_ms(&id)
            }
            _ => None,
        };
        let find = move |parts: &Self| parts.find(subject, &request);
        let found = if has_happened { self.query(visitor, find).await?? } else { Lookup::NotYet };
        match found {
            Lookup::Found(reply) => Ok(reply),
            Lookup::Pruned => self.absent(pb::Held::Pruned, arrived_ms),
            Lookup::NotYet => self.absent(pb::Held::NotYet, arrived_ms),
        }
    }

    fn absent(&self, held: pb::Held, arrived_ms: Option<u64>) -> Answer<pb::LookupReply> {
        Ok(pb::LookupReply {
            held: held.into(),
            finality: self.frontend.tip()?.finality.proof().to_bytes(),
            arrived_ms,
            ..Default::default()
        })
    }

    fn subject(&self, subject: Option<lookup_request::Subject>) -> Answer<Subject> {
        match subject.ok_or_else(|| Status::invalid_argument("say what to look up"))? {
            lookup_request::Subject::Nonce(used) => {
                Ok(Subject::Nonce(AccountId(used.account), used.nonce))
            }
            lookup_request::Subject::TransactionId(id) => Digest::from_bytes(id)
                .map(Subject::Transaction)
                .map_err(|_| Status::invalid_argument("a transaction id has 32 bytes")),
            lookup_request::Subject::Inbound(place) => self.about(place, Subject::Message),
            lookup_request::Subject::Outbound(place) => self.about(place, Subject::Sender),
            lookup_request::Subject::Acknowledged(place) => {
                self.about(place, Subject::Acknowledgement)
            }
        }
    }

    fn about(
        &self,
        place: pb::LanePlace,
        kind: fn(LedgerId, Sequence) -> Subject,
    ) -> Answer<Subject> {
        Ok(kind(self.frontend.other_ledger(place.ledger)?, Sequence(place.sequence)))
    }

    fn find(
        &self,
        subject: Subject,
        request: &pb::LookupRequest,
    ) -> Answer<Lookup<pb::LookupReply>> {
        let height = self.stored(|store| match subject {
            Subject::Nonce(account, nonce) => store.find_transaction(account, nonce),
            Subject::Transaction(id) => store.find_transaction_id(&id),
            Subject::Message(source, sequence) => store.find_applied(source, sequence),
            Subject::Sender(destination, sequence) => store.find_sent(destination, sequence),
            Subject::Acknowledgement(..) => scan(store, subject, request.from_height),
        })?;
        let mut page = height.and_then(|height| self.page(height))?;
        while let (Subject::Message(source, sequence), Lookup::Found(passed)) = (subject, &page)
            && !passed.entries.iter().any(|entry| subject.is_in(entry))
        {
            let passed = passed.finality.header.height;
            let height =
                self.stored(|store| store.find_applied_earlier(source, sequence, passed))?;
            page = height.and_then(|height| self.page(height))?;
        }
        page.and_then(|page| {
            let index = page.entries.iter().rposition(|entry| subject.is_in(entry));
            let receipt = index.and_then(|index| {
                Receipt::from_tree(&page.finality, &page.entries, &page.tree, index)
            });
            let Some(Receipt { signed_header: finality, index, event: entry, path }) = receipt
            else {
                return Ok(Lookup::NotYet);
            };
            let certificate = match &entry {
                LedgerEvent::Applied(applied) if request.with_certificate => {
                    self.certificate(applied, finality.header.height)?
                }
                _ => None,
            };
            let excerpt = match (&entry, subject) {
                (LedgerEvent::Applied(applied), Subject::Message(_, sequence))
                    if request.with_message =>
                {
                    let prover = self.prover(applied, &finality.header, index)?;
                    prover.and_then(|it| it.prove(sequence)).map(|it| it.to_bytes())
                }
                _ => None,
            };
            let arrived_ms = match &entry {
                LedgerEvent::Transaction(TransactionEvent { id, .. }) if request.with_arrival => {
                    self.arrived_ms(*id, &finality.header)?
                }
                _ => None,
            };
            Ok(Lookup::Found(pb::LookupReply {
                held: pb::Held::Here.into(),
                finality: finality.to_bytes(),
                entry: entry.to_bytes(),
                index,
                path: path.to_bytes(),
                certificate: certificate.unwrap_or_default(),
                excerpt: excerpt.unwrap_or_default(),
                arrived_ms,
                following: Vec::new(),
            }))
        })
    }

    fn arrived_ms(&self, id: Digest, header: &Header) -> Answer<Option<u64>> {
        let block = self.stored(|store| store.block_at(header.height))?.here();
        let item = block.and_then(|block| block.items.iter().position(|item| item.id() == id));
        let wait_ms =
            item.and_then(|item| self.replica.mempool.lock().waits.of(header.height, item));
        Ok(wait_ms.and_then(|wait_ms| header.time_ms.checked_sub(wait_ms.into())))
    }

    fn certificate(&self, applied: &Applied, height: Height) -> Answer<Option<Bytes>> {
        let block = self.stored(|store| store.block_at(height))?.here();
        let trust = self.replica.books().relay_state().clone();
        Ok(block.and_then(|block| {
            trust.certificate_of(applied, block.deliveries()).map(Encode::to_bytes)
        }))
    }

    /// The delivery from which `applied` took its messages. It is entry `index` under `header`.
    fn prover(
        &self,
        applied: &Applied,
        header: &Header,
        index: u64,
    ) -> Answer<Option<Arc<InclusionProver>>> {
        let provers = &self.provers.0;
        if let Some((.., prover)) =
            provers.lock().iter().find(|it| (it.0, it.1) == (header.height, index))
        {
            return Ok(Some(prover.clone()));
        }
        let block = self.stored(|store| store.block_at(header.height))?.here();
        let prover = block.and_then(|block| {
            let mut carriers =
                block.deliveries().filter(|it| applied.is_carried_by(it, header.ledger));
            carriers.find_map(|it| InclusionProver::new(&it.batch, applied.head)).map(Arc::new)
        });
        let mut provers = provers.lock();
        provers.extend(prover.clone().map(|prover| (header.height, index, prover)));
        if provers.len() > PROVERS {
            provers.pop_front();
        }
        Ok(prover)
    }

    /// A block's finality proof and entries, which are `NotYet` until it is sealed.
    pub(super) fn outcomes(
        &self,
        height: Height,
    ) -> Answer<Lookup<(SignedHeader, Vec<LedgerEvent>)>> {
        self.stored(|store| store.record(height))?.and_then(|record| {
            Ok(record
                .finality
                .map_or(Lookup::NotYet, |finality| Lookup::Found((finality, record.entries))))
        })
    }

    fn page(&self, height: Height) -> Answer<Lookup<Arc<Page>>> {
        if let Some(page) =
            self.pages.0.lock().iter().find(|page| page.finality.header.height == height)
        {
            return Ok(Lookup::Found(page.clone()));
        }
        Ok(self.outcomes(height)?.map(|(finality, entries)| {
            let page = Arc::new(Page { finality, tree: event_leaves(&entries).collect(), entries });
            let mut pages = self.pages.0.lock();
            pages.push_back(page.clone());
            while pages.len() > PAGES
                || pages.iter().map(|page| page.entries.len()).sum::<usize>() > PAGE_ENTRIES
            {
                pages.pop_front();
            }
            page
        }))
    }
}
