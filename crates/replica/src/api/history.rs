//! Questions about the past: receipts and notices. "Not yet" and "pruned" are told apart wherever
//! the replica can know, which it cannot for a transaction id once any history is gone.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_books::{AccountId, Applied, Entry, Receipt, entry_leaves};
use tidewater_proof::{
    Decode, Digest, Encode, Finality, Height, Lane, LedgerId, MemoryTree, MessageId, Sequence,
};
use tidewater_store::{Held, Notice};
use tidewater_wire::pb::{self, lookup_request};
use tidewater_wire::tonic::Status;

use super::desk::Desk;
use super::{Answer, Parts, Visitor};

/// Most questions are about the last few blocks, whose trees are then built once.
const PAGES: usize = 32;
const PAGE_ENTRIES: usize = 1 << 16;
const NOTICES: usize = 256;
/// A reply ends with the notice that takes it past so many bytes, or so many blocks read.
const NOTICE_BYTES: usize = 1 << 20;
const NOTICE_BLOCKS: usize = 32;

/// One sealed block's entries, ready to be proved.
struct Page {
    finality: Finality,
    entries: Vec<Entry>,
    tree: MemoryTree,
}

#[derive(Default)]
pub struct Pages(Mutex<VecDeque<Arc<Page>>>);

#[derive(Clone, Copy)]
enum Subject {
    Nonce(AccountId, u64),
    Transaction(Digest),
    Message(LedgerId, Sequence),
}

impl Subject {
    fn is_in(self, entry: &Entry) -> bool {
        match (self, entry) {
            (Self::Nonce(by, used), Entry::Transaction { account, nonce, .. }) => {
                (by, used) == (*account, *nonce)
            }
            (Self::Transaction(sought), Entry::Transaction { id, .. }) => sought == *id,
            (Self::Message(source, sequence), Entry::Applied(applied)) => {
                applied.source == source && applied.sequences.contains(&sequence)
            }
            _ => false,
        }
    }
}

impl Parts {
    pub(super) async fn lookup(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::LookupRequest,
    ) -> Answer<pb::LookupReply> {
        let subject = self.subject(request.subject)?;
        let has_happened = match subject {
            Subject::Nonce(account, nonce) => {
                self.settled(Desk::Enquiries, visitor, move |books| books.has_used(account, nonce))
                    .await?
                    .1
            }
            Subject::Message(source, sequence) => {
                sequence.0 < self.tip()?.finality.header().applied[source.index()]
            }
            Subject::Transaction(_) => true,
        };
        let find = move |parts: &Self| parts.find(subject, request.with_certificate);
        let found = if has_happened {
            self.at(Desk::Enquiries, visitor, find).await??
        } else {
            Held::NotYet
        };
        let held = match found {
            Held::Here(reply) => return Ok(reply),
            Held::Pruned => pb::Held::Pruned,
            Held::NotYet => pb::Held::NotYet,
        };
        Ok(pb::LookupReply {
            held: held.into(),
            finality: self.tip()?.finality.proof().to_bytes(),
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
            lookup_request::Subject::Inbound(place) => {
                Ok(Subject::Message(self.other_ledger(place.ledger)?, Sequence(place.sequence)))
            }
        }
    }

    fn find(&self, subject: Subject, with_certificate: bool) -> Answer<Held<pb::LookupReply>> {
        let height = self.stored(|store| match subject {
            Subject::Nonce(account, nonce) => store.find_transaction(account, nonce),
            Subject::Transaction(id) => store.find_transaction_id(&id),
            Subject::Message(source, sequence) => store.find_applied(source, sequence),
        })?;
        let mut page = height.and_then(|height| self.page(height))?;
        while let (Subject::Message(source, sequence), Held::Here(passed)) = (subject, &page)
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
            let Some(Receipt { finality, index, entry, path }) = receipt else {
                return Ok(Held::NotYet);
            };
            let certificate = match &entry {
                Entry::Applied(applied) if with_certificate => {
                    self.certificate(applied, finality.header.height)?
                }
                _ => None,
            };
            Ok(Held::Here(pb::LookupReply {
                held: pb::Held::Here.into(),
                finality: finality.to_bytes(),
                entry: entry.to_bytes(),
                index,
                path: path.to_bytes(),
                certificate: certificate.unwrap_or_default(),
            }))
        })
    }

    fn certificate(&self, applied: &Applied, height: Height) -> Answer<Option<Bytes>> {
        let block = self.stored(|store| store.block_at(height))?.here();
        let trust = self.replica.books().trust().clone();
        Ok(block.and_then(|block| trust.certificate_of(applied, &block).map(Encode::to_bytes)))
    }

    /// A block's finality proof and entries, which are `NotYet` until it is sealed.
    pub(super) fn outcomes(&self, height: Height) -> Answer<Held<(Finality, Vec<Entry>)>> {
        self.stored(|store| store.record(height))?.and_then(|record| {
            Ok(record
                .finality
                .map_or(Held::NotYet, |finality| Held::Here((finality, record.entries))))
        })
    }

    fn page(&self, height: Height) -> Answer<Held<Arc<Page>>> {
        if let Some(page) =
            self.pages.0.lock().iter().find(|page| page.finality.header.height == height)
        {
            return Ok(Held::Here(page.clone()));
        }
        Ok(self.outcomes(height)?.map(|(finality, entries)| {
            let page = Arc::new(Page { finality, tree: entry_leaves(&entries).collect(), entries });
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

    pub(super) async fn notices(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::NoticesRequest,
    ) -> Answer<pb::NoticesReply> {
        let (tip, destination) = (self.tip()?.block.height, self.replica.charter().ledger);
        let after = request.after.map(|place| {
            let source = LedgerId(place.source.try_into().unwrap_or(u16::MAX));
            let id = MessageId {
                lane: Lane { source, destination },
                sequence: Sequence(place.sequence),
            };
            Notice { height: Height(place.height), id }
        });
        let (account, limit) = (AccountId(request.account), NOTICES.min(request.limit as usize));
        let read = self.at(Desk::Enquiries, visitor, move |parts| {
            let mut found = parts.stored(|store| store.notices(account, after, limit))?.notices;
            found.retain(|notice| notice.height <= tip);
            Ok(pb::NoticesReply { height: tip.0, notices: parts.bodies(&found)? })
        });
        read.await?
    }

    fn bodies(&self, found: &[Notice]) -> Answer<Vec<pb::Notice>> {
        let (mut notices, mut bytes) = (Vec::new(), 0);
        for of_block in found.chunk_by(|a, b| a.height == b.height).take(NOTICE_BLOCKS) {
            let height = of_block[0].height;
            let block = self.stored(|store| store.block_at(height))?.here();
            let Some((block, (_, entries))) = block.zip(self.outcomes(height)?.here()) else {
                continue;
            };
            for MessageId { lane, sequence } in of_block.iter().map(|notice| notice.id) {
                let entry = entries
                    .iter()
                    .rfind(|entry| Subject::Message(lane.source, sequence).is_in(entry));
                let Some(Entry::Applied(applied)) = entry else { continue };
                let delivery =
                    block.deliveries().find(|it| applied.is_carried_by(it, lane.destination));
                let message = delivery.and_then(|delivery| {
                    delivery.excerpt.run.iter().find(|(at, _)| *at == sequence)
                });
                let Some((_, body)) = message else { continue };
                let place = pb::NoticePlace {
                    height: height.0,
                    source: lane.source.0.into(),
                    sequence: sequence.0,
                };
                notices.push(pb::Notice { place: Some(place), body: body.to_vec().into() });
                bytes += body.len();
                if bytes > NOTICE_BYTES {
                    return Ok(notices);
                }
            }
        }
        Ok(notices)
    }
}
