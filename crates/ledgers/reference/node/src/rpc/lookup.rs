//! The `Lookup` query, which finds the receipt of a transaction or a message.
//!
//! "Not yet" and "pruned" are distinguished wherever possible, which excludes a transaction id once
//! any history is pruned. A replica answers "not yet" only for what is in no block that it has
//! signed. A receipt has a quorum's signatures, so a quorum of such answers cannot contradict one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use tidewater_connector::LedgerError;
use tidewater_ledger_rpc::pb::{self, ACKNOWLEDGEMENT_BLOCKS, MAX_FOLLOWING, lookup_request};
use tidewater_ledger_state::lane_position;
use tidewater_ledger_state::{
    AccountId, Applied, EventSalt, LedgerEvent, LedgerEvents, Receipt, TransactionEvent,
    TransactionResult,
};
use tidewater_ledger_store::{Lookup, Store};
use tidewater_net::Scope;
use tidewater_net::tonic::Status;
use tidewater_protocol::{
    Decode, Digest, Encode, Header, Height, InclusionProver, LedgerId, Sequence, SignedHeader,
    Versioned,
};
use tidewater_server::rpc::{Connection, to_status};

use super::context::{RpcResult, RpcState};
use super::receipt_cache::EventTree;

/// The limits of the cache of event trees. Most lookups concern the last few blocks.
const MAX_CACHED_TREES: usize = 32;
const MAX_CACHED_EVENTS: usize = 1 << 16;
/// The number of deliveries that are cached for inclusion proofs. Each may be a few megabytes.
const MAX_CACHED_PROVERS: usize = 16;
/// A reply gets no further receipts once their events have this many bytes.
const FOLLOWING_BYTES: usize = 256 << 10;
/// A reply also gets no further receipts after this time, so that it arrives before the caller
/// times out.
const FOLLOWING_TIME: Duration = Duration::from_millis(250);
/// A query stops reading further receipts after this time, since the public's queries share one thread.
const TURN: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub enum Subject {
    Nonce(AccountId, u64),
    Transaction(Digest),
    Message(LedgerId, Sequence),
    Sender(LedgerId, Sequence),
    Acknowledgement(LedgerId, Sequence),
}

impl Subject {
    /// Who may look this up. A transaction's event also names its nonce and its other destinations.
    pub fn scope(self) -> Scope {
        match self {
            Self::Nonce(..) | Self::Transaction(_) | Self::Sender(..) => Scope::Ledger,
            Self::Message(peer, _) | Self::Acknowledgement(peer, _) => Scope::LanesWith(peer),
        }
    }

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

/// Searches blocks one by one, for subjects that are too rare to be worth an index.
fn scan(
    store: &Store,
    subject: Subject,
    from: u64,
) -> tidewater_ledger_store::Result<Lookup<Height>> {
    for height in (from..from.saturating_add(ACKNOWLEDGEMENT_BLOCKS)).map(Height) {
        match store.record(height)? {
            Lookup::Found(record) if !record.events.iter().any(|entry| subject.is_in(entry)) => {}
            found => return Ok(found.map(|_| height)),
        }
    }
    Ok(Lookup::NotYet)
}

/// The height that applied a message. One from before a gap counts only if the lane has adopted no era
/// in the gap, since that may have given the number to another message.
fn find_applied(
    store: &Store,
    source: LedgerId,
    sequence: Sequence,
) -> tidewater_ledger_store::Result<Lookup<Height>> {
    let adopted_at = |height| {
        store.or_older(|it| it.header(height)).map(|it| it.map(|it| lane_position(&it, source).0))
    };
    store.or_older(|it| it.find_applied(source, sequence))?.and_then(|height| {
        let counts = height >= store.oldest() || adopted_at(height)? == adopted_at(store.oldest())?;
        Ok(if counts { Lookup::Found(height) } else { Lookup::Pruned })
    })
}

/// The `Applied` event that `reply` holds, if it has one.
fn applied(reply: &pb::LookupReply) -> Option<Applied> {
    let rules = SignedHeader::from_bytes(reply.finality.clone()).ok()?.rules();
    match EventSalt::split(rules, reply.entry.clone()).ok()? {
        (_, LedgerEvent::Applied(applied)) => Some(applied),
        _ => None,
    }
}

/// Consecutive receipts of one lane, for one reply.
#[derive(Default)]
struct ReceiptRun {
    /// The event that the next receipt must follow, unless there are no more.
    previous: Option<Applied>,
    receipts: Vec<pb::FollowingReceipt>,
}

impl ReceiptRun {
    /// The source and the first message of the next receipt, if the reply has room for it.
    fn next_subject(&self) -> Option<(LedgerId, Sequence)> {
        let bytes: usize = self.receipts.iter().map(|it| it.entry.len()).sum();
        let has_room = self.receipts.len() < MAX_FOLLOWING && bytes < FOLLOWING_BYTES;
        self.previous.as_ref().filter(|_| has_room).map(|it| (it.source, it.sequences.end))
    }

    fn push(&mut self, reply: pb::LookupReply) {
        self.previous = applied(&reply);
        let pb::LookupReply { finality, entry, index, path, .. } = reply;
        self.receipts.push(pb::FollowingReceipt { finality, entry, index, path });
    }
}

impl RpcState {
    pub(super) async fn lookup(
        self: &Arc<Self>,
        connection: &Connection,
        subject: Subject,
        request: pb::LookupRequest,
    ) -> RpcResult<pb::LookupReply> {
        let signed = self.replica.progress.executed().height;
        // A block that this replica has signed may already be sealed elsewhere, so "not yet" must
        // wait for it.
        let is_sealed = self.frontend.tip()?.block.height >= signed;
        let mut reply = self.search(connection, subject, request.clone()).await?;
        if request.with_following {
            reply.following = self.following(connection, applied(&reply)).await;
        }
        if is_sealed || reply.held() == pb::Held::Here {
            return Ok(reply);
        }
        match self.frontend.wait_until_final(signed).await {
            Ok(()) => self.search(connection, subject, request).await,
            // The arrival time is still valid, and implies nothing about the outcome.
            Err(_) if request.with_arrival => self.absent(pb::Held::Unknown, reply.arrived_ms),
            Err(behind) => Err(behind),
        }
    }

    /// The receipts that follow `previous` on its lane. On busy cores a query waits far longer for its
    /// turn than it runs, so each reads several.
    async fn following(
        self: &Arc<Self>,
        connection: &Connection,
        previous: Option<Applied>,
    ) -> Vec<pb::FollowingReceipt> {
        let (mut run, began) = (ReceiptRun { previous, ..Default::default() }, Instant::now());
        while run.next_subject().is_some() && began.elapsed() < FOLLOWING_TIME {
            run = self.query(connection, |rpc| rpc.extend(run)).await.unwrap_or_default();
        }
        // After a revision of keys, each older header takes a round trip to be signed again.
        let (mut receipts, began) = (Vec::new(), Instant::now());
        for mut receipt in run.receipts.into_iter().take_while(|_| began.elapsed() < FOLLOWING_TIME)
        {
            self.frontend.renew_encoded(&mut receipt.finality).await;
            receipts.push(receipt);
        }
        receipts
    }

    /// Adds to `run` what one turn can read.
    fn extend(&self, mut run: ReceiptRun) -> ReceiptRun {
        let began = Instant::now();
        while let Some((source, sequence)) = run.next_subject() {
            let tip = self.frontend.tip();
            let is_applied = tip.is_ok_and(|it| sequence.0 < it.finality.header().cursor(source));
            let find = || self.find(Subject::Message(source, sequence), &Default::default());
            match is_applied.then(find) {
                Some(Ok(Lookup::Found(reply))) => run.push(reply),
                _ => run.previous = None,
            }
            if began.elapsed() >= TURN {
                break;
            }
        }
        run
    }

    async fn search(
        self: &Arc<Self>,
        connection: &Connection,
        subject: Subject,
        request: pb::LookupRequest,
    ) -> RpcResult<pb::LookupReply> {
        let (has_happened, may_be_lost) = match subject {
            Subject::Nonce(account, nonce) => {
                self.read_sealed_state(connection, move |state| {
                    (state.has_used(account, nonce), state.may_have_lost(nonce))
                })
                .await?
                .1
            }
            Subject::Message(source, sequence) => {
                (sequence.0 < self.frontend.tip()?.finality.header().cursor(source), false)
            }
            _ => (true, false),
        };
        // This is read before the search, so that a transaction which leaves the mempool meanwhile
        // is not missed.
        let arrived_ms = match subject {
            Subject::Transaction(id) if request.with_arrival => {
                self.replica.mempool.lock().transactions.arrived_ms(&id)
            }
            _ => None,
        };
        let find = move |rpc: &Self| rpc.find(subject, &request);
        let found =
            if has_happened { self.query(connection, find).await?? } else { Lookup::NotYet };
        match found {
            Lookup::Found(mut reply) => {
                self.frontend.renew_encoded(&mut reply.finality).await;
                Ok(reply)
            }
            Lookup::Pruned => match self.replica.pruned() {
                LedgerError::Pruned => self.absent(pb::Held::Pruned, arrived_ms),
                error => Err(to_status(error)),
            },
            // ledger.md, "After a restore": the record of a lost block is gone, like a pruned one.
            Lookup::NotYet if may_be_lost => self.absent(pb::Held::Pruned, arrived_ms),
            Lookup::NotYet => self.absent(pb::Held::NotYet, arrived_ms),
        }
    }

    fn absent(&self, held: pb::Held, arrived_ms: Option<u64>) -> RpcResult<pb::LookupReply> {
        Ok(pb::LookupReply {
            held: held.into(),
            finality: self.frontend.tip()?.finality.proof().to_bytes(),
            arrived_ms,
            ..Default::default()
        })
    }

    pub(super) fn subject(&self, subject: Option<lookup_request::Subject>) -> RpcResult<Subject> {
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
    ) -> RpcResult<Subject> {
        Ok(kind(self.frontend.peer(place.ledger)?, Sequence(place.sequence)))
    }

    fn find(
        &self,
        subject: Subject,
        request: &pb::LookupRequest,
    ) -> RpcResult<Lookup<pb::LookupReply>> {
        let height = self.read_store(|store| match subject {
            Subject::Nonce(account, nonce) => {
                store.or_older(|it| it.find_transaction(account, nonce))
            }
            Subject::Transaction(id) => store.or_older(|it| it.find_transaction_id(&id)),
            Subject::Message(source, sequence) => find_applied(store, source, sequence),
            Subject::Sender(to, sequence) => store.or_older(|it| it.find_sent(to, sequence)),
            Subject::Acknowledgement(..) => scan(store, subject, request.from_height),
        })?;
        let mut tree = height.and_then(|height| self.tree(height))?;
        while let (Subject::Message(source, sequence), Lookup::Found(passed)) = (subject, &tree)
            && !passed.entries.iter().any(|entry| subject.is_in(entry))
        {
            let passed = passed.finality.header.height;
            let height =
                self.read_store(|store| store.find_applied_earlier(source, sequence, passed))?;
            tree = height.and_then(|height| self.tree(height))?;
        }
        tree.and_then(|tree| {
            let index = tree.entries.iter().rposition(|entry| subject.is_in(entry));
            let receipt = index.and_then(|index| {
                Receipt::from_tree(&tree.finality, &tree.entries, &tree.merkle, index)
            });
            let Some(Receipt { signed_header: finality, index, salt, event: entry, path }) =
                receipt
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
                entry: (salt, entry).to_bytes(),
                index,
                path: path.to_bytes(),
                certificate: certificate.unwrap_or_default(),
                excerpt: excerpt.unwrap_or_default(),
                arrived_ms,
                following: Vec::new(),
            }))
        })
    }

    fn arrived_ms(&self, id: Digest, header: &Header) -> RpcResult<Option<u64>> {
        let block =
            self.read_store(|store| store.or_older(|it| it.block_at(header.height)))?.found();
        let item = block.and_then(|block| block.items.iter().position(|item| item.id() == id));
        let wait_ms =
            item.and_then(|item| self.replica.mempool.lock().waits.of(header.height, item));
        Ok(wait_ms.and_then(|wait_ms| header.time_ms.checked_sub(wait_ms.into())))
    }

    fn certificate(&self, applied: &Applied, height: Height) -> RpcResult<Option<Bytes>> {
        let block = self.read_store(|store| store.or_older(|it| it.block_at(height)))?.found();
        let trust = self.replica.state().relay_state().clone();
        Ok(block.and_then(|block| {
            trust.certificate_of(applied, block.deliveries()).map(Encode::to_bytes)
        }))
    }

    /// The prover for the delivery that produced `applied`, which is event `index` under `header`.
    fn prover(
        &self,
        applied: &Applied,
        header: &Header,
        index: u64,
    ) -> RpcResult<Option<Arc<InclusionProver>>> {
        let provers = &self.provers.0;
        if let Some((.., prover)) =
            provers.lock().iter().find(|it| (it.0, it.1) == (header.height, index))
        {
            return Ok(Some(prover.clone()));
        }
        let block =
            self.read_store(|store| store.or_older(|it| it.block_at(header.height)))?.found();
        let prover = block.and_then(|block| {
            let mut carriers =
                block.deliveries().filter(|it| applied.is_carried_by(it, header.ledger));
            carriers.find_map(|it| InclusionProver::new(&it.batch, applied.head)).map(Arc::new)
        });
        let mut provers = provers.lock();
        provers.extend(prover.clone().map(|prover| (header.height, index, prover)));
        if provers.len() > MAX_CACHED_PROVERS {
            provers.pop_front();
        }
        Ok(prover)
    }

    /// A block's finality proof and events, which are `NotYet` until the block is sealed.
    pub(super) fn outcomes(
        &self,
        height: Height,
    ) -> RpcResult<Lookup<(SignedHeader, LedgerEvents)>> {
        self.read_store(|store| store.or_older(|it| it.record(height)))?.and_then(|record| {
            Ok(record.finality.map_or_else(
                || self.replica.store().missing_proof(height),
                |finality| Lookup::Found((finality, record.events)),
            ))
        })
    }

    fn tree(&self, height: Height) -> RpcResult<Lookup<Arc<EventTree>>> {
        if let Some(tree) =
            self.trees.0.lock().iter().find(|tree| tree.finality.header.height == height)
        {
            return Ok(Lookup::Found(tree.clone()));
        }
        Ok(self.outcomes(height)?.map(|(finality, entries)| {
            let tree =
                Arc::new(EventTree { finality, merkle: entries.leaves().collect(), entries });
            let mut trees = self.trees.0.lock();
            trees.push_back(tree.clone());
            while trees.len() > MAX_CACHED_TREES
                || trees.iter().map(|tree| tree.entries.len()).sum::<usize>() > MAX_CACHED_EVENTS
            {
                trees.pop_front();
            }
            tree
        }))
    }
}
