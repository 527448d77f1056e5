//! A replica's gRPC services over a [`Chain`], with an honest or a faulty behaviour.

use std::{future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tidewater_ledger_rpc::pb::{
    self, Declined, ledger_server::Ledger, lookup_request::Subject, relay_server::Relay,
};
use tidewater_ledger_state::{
    Account, AccountId, InvalidTransaction, Item, LaneExcerpt, LedgerEvent, Receipt, Transaction,
    TransactionEvent, TransactionResult,
};
use tidewater_net::{
    async_trait,
    tonic::{Request, Response, Status, Streaming},
};
use tidewater_protocol::{
    BatchWithProof, Decode, Digest, Encode, Height, InclusionProver, LedgerId, Narrow, Sequence,
    SignedHeader, testing,
};
use tokio::time::sleep;

use crate::chain::{Chain, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// Refuses connections.
    Dead,
    /// Accepts calls, and answers none.
    Silent,
    /// Drops what is submitted to it.
    Censor,
    /// Refuses what is submitted to it, and alters all that it serves.
    Forger,
    /// Has pruned every entry. All replicas have.
    Pruned,
    /// Has skipped the finality proof of this block. All replicas have.
    Skipped(u64),
    /// Prunes the blocks below height 4 once it is asked for this height, with or without the block's
    /// items. All replicas do.
    PrunesAt(u64, bool),
    /// Has pruned all blocks but its newest. Three replicas have, and the fourth is [`Distant`](Self::Distant).
    Forgetful,
    /// Sends the first block of a stream at once, and is too slow for a second. The other three are
    /// [`Forgetful`](Self::Forgetful).
    Starved,
    /// This many replicas serve a lane's excerpts without their events. The others are [`Distant`](Self::Distant).
    HidesEvents(u16),
    /// Serves a lane's excerpts without their deliveries. The others are [`Distant`](Self::Distant).
    HidesDeliveries,
    /// Honest, and serves blocks only after a second.
    Distant,
    /// This many replicas have seen no block since the first, and the others are dead.
    CutOff(u16),
    /// Serves the first block as the newest, as does one honest replica that is cut off. The other
    /// two are [`Slow`](Self::Slow).
    Stale,
    /// This replica shows another history than the rest.
    Forked(u16),
    /// Answers each read with one message, and grants no claim. The other three are [`Slow`](Self::Slow).
    Throttler,
    /// Serves receipts from the blocks that its ledger has lost.
    Replayer,
    /// Serves true receipts under headers without their rows. The other three are [`Slow`](Self::Slow).
    HidesRows,
    /// Honest, and answers late.
    Slow,
    /// Honest, and slow to answer lookups. The other three are [`Late`](Self::Late).
    Early,
    /// Honest, and executes the newest blocks only after all three of its kind have been asked about
    /// them. Its "not yet" then arrives after what it says next.
    Late,
}

#[derive(Clone)]
pub struct Replica(pub Arc<Chain>, pub Behaviour);

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

impl Replica {
    async fn reply<T>(&self, reply: T) -> Reply<T> {
        if self.1 == Behaviour::Slow {
            sleep(Duration::from_millis(300)).await;
        }
        if self.1 == Behaviour::Silent { pending().await } else { Ok(Response::new(reply)) }
    }

    async fn caught_up(self) {
        if self.1 == Behaviour::Late {
            _ = self.0.denials.subscribe().wait_for(|count| *count == 3).await;
        }
    }

    fn finality(&self, finality: &SignedHeader) -> Bytes {
        let mut finality = finality.clone();
        finality.header.time_ms += u64::from(self.1 == Behaviour::Forger);
        finality.to_bytes()
    }

    fn records(&self, from: u64) -> BoxStream<'static, Record> {
        let history = self.0.history.subscribe();
        let from = if from == 0 { history.borrow().len() } else { from as usize };
        let records = stream::unfold((history, from - 1), |(mut history, index)| async move {
            let record = history.wait_for(|all| all.len() > index).await.ok()?[index].clone();
            Some((record, (history, index + 1)))
        });
        records.boxed()
    }

    fn admit(&self, bytes: &Bytes) -> Result<Item, Declined> {
        let transaction = Transaction::from_bytes(bytes.clone()).or(Err(Declined::Malformed))?;
        let state = self.0.state.lock();
        transaction.verify(state.header().network).or(Err(Declined::BadSignature))?;
        match state.check_transaction(&transaction) {
            Ok(()) if self.1 != Behaviour::Forger => Ok(Item::Transaction(transaction)),
            Err(InvalidTransaction::NonceUsed { .. }) => Err(Declined::NonceUsed),
            Err(error) if state.may_become_valid(&transaction, error) => Err(Declined::TryLater),
            _ => Err(Declined::Invalid),
        }
    }

    fn take(&self, batch: pb::Transactions) -> pb::Declines {
        let (mut items, mut declines) = (Vec::new(), Vec::new());
        for bytes in batch.transactions.iter().filter(|_| self.1 != Behaviour::Censor) {
            match self.admit(bytes) {
                Ok(item) => items.push(item),
                Err(reason) => {
                    let id = Digest::of(bytes).to_bytes();
                    declines.push(pb::Decline { id, reason: reason.into(), ..Default::default() });
                }
            }
        }
        if self.1 != Behaviour::Stale {
            self.0.finalize(items);
        }
        pb::Declines { declines }
    }

    /// Without a subject, the reply holds only a header.
    async fn look_up(&self, subject: Option<&Subject>) -> Reply<pb::LookupReply> {
        if self.1 == Behaviour::Early {
            sleep(Duration::from_secs(3)).await;
        } else if self.1 == Behaviour::Late && *self.0.denials.borrow() < 3 {
            self.0.denials.send_modify(|count| *count += 1);
            self.clone().caught_up().await;
            sleep(Duration::from_millis(500)).await;
            return self.reply(pb::LookupReply::default()).await;
        }
        self.reply(self.find(subject)).await
    }

    fn find(&self, subject: Option<&Subject>) -> pb::LookupReply {
        if self.1 == Behaviour::Pruned {
            return pb::LookupReply { held: pb::Held::Pruned.into(), ..Default::default() };
        }
        let matches = |entry: &LedgerEvent| match (subject, entry) {
            _ if self.1 == Behaviour::Forger => true,
            (
                Some(Subject::Nonce(wanted)),
                LedgerEvent::Transaction(TransactionEvent { account, nonce, .. }),
            ) => (wanted.account, wanted.nonce) == (account.0, *nonce),
            (Some(Subject::Inbound(wanted)), LedgerEvent::Applied(applied)) => {
                applied.sequences.contains(&Sequence(wanted.sequence))
            }
            _ => false,
        };
        let lost = self.0.lost.lock().clone().into_iter().filter(|_| self.1 == Behaviour::Replayer);
        let records = Vec::from_iter(lost.chain(self.0.history.borrow().clone()));
        let found = records.iter().find_map(|(finality, entries)| {
            Receipt::build(finality, entries, entries.iter().position(matches)?)
        });
        let Some(Receipt { signed_header: finality, index, salt, event: entry, path }) = found
        else {
            return pb::LookupReply { finality: self.0.tip().to_bytes(), ..Default::default() };
        };
        let batch = match (subject, &entry) {
            (Some(Subject::Inbound(wanted)), LedgerEvent::Applied(applied)) => {
                let batches = self.0.delivered.lock();
                let prover = batches.iter().find_map(|it| InclusionProver::new(it, applied.head));
                prover.and_then(|it| it.prove(Sequence(wanted.sequence))).map(|it| it.to_bytes())
            }
            _ => None,
        };
        let batch = batch.unwrap_or_default();
        let finality =
            if self.1 == Behaviour::HidesRows { finality.with_opening(None) } else { finality };
        let (finality, entry, path) =
            (finality.to_bytes(), (salt, entry).to_bytes(), path.to_bytes());
        let held = pb::Held::Here.into();
        pb::LookupReply { held, finality, entry, index, path, excerpt: batch, ..Default::default() }
    }
}

/// Implements the calls that are given, and refuses those that are only named.
macro_rules! serving {
    ($service:ident { $($served:item)* } $($call:ident($request:ty) -> $reply:ty;)*) => {
        #[async_trait]
        impl $service for Replica {
            $($served)*
            $(async fn $call(&self, _: Request<$request>) -> Reply<$reply> {
                Err(Status::unimplemented(stringify!($call)))
            })*
        }
    };
}

serving! { Ledger {
    type SubmitTransactionsStream = Replies<pb::Declines>;
    type FollowStream = Replies<pb::FinalBlock>;

    async fn submit_transactions(&self, batches: Request<Streaming<pb::Transactions>>) -> Reply<Self::SubmitTransactionsStream> {
        let (this, late) = (self.clone(), self.clone());
        let batches = batches.into_inner().and_then(move |batch| late.clone().caught_up().map(|()| Ok(batch)));
        self.reply(batches.map_ok(move |batch| this.take(batch)).boxed()).await
    }

    async fn follow(&self, request: Request<pb::FollowRequest>) -> Reply<Self::FollowStream> {
        let (forges, chain, with_blocks) = (self.1 == Behaviour::Forger, self.0.clone(), request.get_ref().with_blocks);
        if self.1 == Behaviour::PrunesAt(request.get_ref().from_height, with_blocks) {
            *self.0.pruned_below.lock() = 4;
        }
        if request.get_ref().from_height < *self.0.pruned_below.lock() {
            return Err(Status::not_found("pruned"));
        }
        if self.1 == Behaviour::Forgetful && request.get_ref().from_height < self.0.tip().header.height.0 {
            return Err(Status::not_found("pruned"));
        } else if self.1 == Behaviour::Distant {
            sleep(Duration::from_secs(1)).await;
        }
        let behaviour = self.1;
        let blocks = self.records(request.get_ref().from_height).map(move |(finality, mut entries)| {
            if behaviour == Behaviour::Skipped(finality.header.height.0) {
                return Err(Status::not_found("skipped"));
            }
            if let (true, Some(LedgerEvent::Transaction(TransactionEvent { result: verdict, .. }))) = (forges, entries.first_mut()) {
                *verdict = TransactionResult::Opened(AccountId(0));
            }
            if let Behaviour::HidesEvents(_) | Behaviour::HidesDeliveries = behaviour {
                let mut excerpt = LaneExcerpt::build(LedgerId(0), &entries, []);
                excerpt.events.retain(|_| behaviour == Behaviour::HidesDeliveries);
                return Ok(pb::FinalBlock { finality: finality.to_bytes(), lane: Some(excerpt.to_bytes()), ..Default::default() });
            }
            let entries = entries.salted().map(|it| it.to_bytes()).collect();
            let block = with_blocks.then(|| chain.blocks.lock()[finality.header.height.0 as usize - 1].to_bytes());
            Ok(pb::FinalBlock { finality: finality.to_bytes(), entries, block: block.unwrap_or_default(), lane: None })
        });
        if behaviour == Behaviour::Starved {
            return self.reply(blocks.take(1).chain(stream::pending()).boxed()).await;
        }
        self.reply(blocks.boxed()).await
    }

    async fn lookup(&self, request: Request<pb::LookupRequest>) -> Reply<pb::LookupReply> {
        let mut reply = self.look_up(request.get_ref().subject.as_ref()).await?;
        if request.get_ref().with_certificate {
            let first = self.0.blocks.lock().iter().find_map(|it| Some(it.deliveries().next()?.certificate.to_bytes()));
            reply.get_mut().certificate = first.unwrap_or_default();
        }
        Ok(reply)
    }

    async fn account(&self, request: Request<pb::AccountRequest>) -> Reply<pb::AccountReply> {
        let found = self.0.state.lock().account(AccountId(request.get_ref().account));
        let Height(height) = self.0.tip().header.height;
        let Some(Account { mut balances, key, .. }) = found else {
            return self.reply(pb::AccountReply { height, ..Default::default() }).await;
        };
        balances[0] += u128::from(self.1 == Behaviour::Forger);
        let balances = pb::pack_balances(balances);
        let key = key.expect("no contract").to_bytes();
        self.reply(pb::AccountReply { height, exists: true, balances, key, ..Default::default() }).await
    }
}
    balances(pb::BalancesRequest) -> pb::BalancesReply;
    contract(pb::ContractRequest) -> pb::ContractReply;
    notices(pb::NoticesRequest) -> pb::NoticesReply;
}

serving! { Relay {
    type CheckpointsStream = Replies<pb::CheckpointUpdate>;
    type SubmitStream = Replies<pb::SubmitReply>;
    type InboundStream = Replies<pb::InboundUpdate>;

    async fn checkpoints(&self, _: Request<pb::CheckpointsRequest>) -> Reply<Self::CheckpointsStream> {
        let (this, is_checkpoint) = (self.clone(), |record: &Record| record.0.header.is_checkpoint);
        let newest = self.0.history.borrow().iter().rposition(is_checkpoint).unwrap_or(0);
        let records = self.records(newest as u64 + 1).filter(move |r| std::future::ready(is_checkpoint(r)));
        let checkpoints = records.map(move |(finality, _)| {
            let (height, finality) = (finality.header.height.0, this.finality(&finality));
            Ok(pb::CheckpointUpdate { height, finality, ..Default::default() })
        });
        self.reply(checkpoints.boxed()).await
    }

    async fn status(&self, _: Request<pb::StatusRequest>) -> Reply<pb::StatusReply> {
        let finality = self.finality(&self.0.tip());
        let cursor = self.0.tip().header.cursor(LedgerId(0));
        let lane = pb::InboundLane { cursor, ..Default::default() };
        self.reply(pb::StatusReply { finality, inbound: vec![lane], ..Default::default() }).await
    }

    async fn limits(&self, request: Request<pb::LimitsRequest>) -> Reply<pb::LimitsReply> {
        let (request, header) = (request.into_inner(), self.0.tip().header);
        let state = self.0.state.lock().relay_state().clone();
        let ledger = |field: Option<u32>| field.map(|it| LedgerId(it as u16));
        let answer = if let Some(source) = ledger(request.eras_of) {
            // The state knows nothing of a restore.
            let mut eras = state.era_log(source);
            eras.newest = eras.newest.next();
            eras.to_bytes()
        } else if let Some(other) = ledger(request.era_ends_of) {
            state.lane_eras(other).to_bytes()
        } else if let Some(destination) = ledger(request.outcomes_to) {
            state.outcome_log(destination, &header).to_bytes()
        } else {
            let source = ledger(request.unconfirmed_of_source).ok_or(Status::unimplemented("limits"))?;
            state.unconfirmed_leaves(source, Sequence(request.first_leaf)).to_bytes()
        };
        self.reply(pb::LimitsReply { height: header.height.0, answer }).await
    }

    async fn header_at(&self, request: Request<pb::HeaderAtRequest>) -> Reply<pb::HeaderReply> {
        let record = self.0.history.borrow().get(request.get_ref().height as usize - 1).cloned();
        let finality = self.finality(&record.ok_or(Status::out_of_range("not yet"))?.0);
        self.reply(pb::HeaderReply { finality }).await
    }

    /// Only slow replicas hold the handover's certificate. A forger serves it without holding it.
    async fn handovers(&self, _: Request<pb::HandoversRequest>) -> Reply<pb::HandoversReply> {
        let net = testing::Testnet::new(4, 2);
        let handover = net.source(LedgerId(0)).hand_over(&net.committee(1..5)).to_bytes();
        let shows_it = matches!(self.1, Behaviour::Slow | Behaviour::Forger);
        let certified = Vec::from_iter(shows_it.then_some(handover));
        self.reply(pb::HandoversReply { certified, ..Default::default() }).await
    }

    async fn consistency(&self, _: Request<pb::ConsistencyRequest>) -> Reply<pb::ConsistencyReply> {
        Err(Status::out_of_range("not yet"))
    }

    async fn read_messages(&self, request: Request<pb::ReadMessagesRequest>) -> Reply<pb::ReadMessagesReply> {
        if *self.0.is_outbox_pruned.lock() {
            return Err(Status::not_found("pruned"));
        }
        let span = request.get_ref().sequences.unwrap_or_default();
        let end = if self.1 == Behaviour::Throttler { span.start + 1 } else { span.end };
        let end = end.min(request.get_ref().size);
        let run = self.0.run(span.start + u64::from(self.1 == Behaviour::Forger), end);
        let batch = BatchWithProof::build(&self.0.tree(), run, request.get_ref().size);
        self.reply(pb::ReadMessagesReply { batch: batch.expect("held").to_bytes() }).await
    }

    async fn claim(&self, request: Request<pb::ClaimRequest>) -> Reply<pb::ClaimReply> {
        let all = pb::Span { start: 0, end: request.get_ref().size };
        let granted = (self.1 != Behaviour::Throttler).then_some(all);
        Ok(Response::new(pb::ClaimReply { granted }))
    }

    async fn latest_header(&self, _: Request<pb::LatestHeaderRequest>) -> Reply<pb::HeaderReply> {
        // These three differ from an honest replica only in their lookups.
        if matches!(self.1, Behaviour::Pruned | Behaviour::Early | Behaviour::Late) {
            return self.reply(pb::HeaderReply { finality: self.0.tip().to_bytes() }).await;
        }
        Ok(self.look_up(None).await?.map(|reply| pb::HeaderReply { finality: reply.finality }))
    }
}
    submit(Streaming<pb::SubmitRequest>) -> Self::SubmitStream;
    inbound(pb::InboundRequest) -> Self::InboundStream;
    evidence(pb::EvidenceRequest) -> pb::EvidenceReply;
    trusted_certificates(pb::TrustedCertificatesRequest) -> pb::TrustedCertificatesReply;
    read_lanes(pb::ReadLanesRequest) -> pb::ReadLanesReply;
    past_certificates(pb::PastCertificatesRequest) -> pb::PastCertificatesReply;
    chain_link(pb::ChainLinkRequest) -> pb::ChainLinkReply;
    outcome(pb::OutcomeRequest) -> pb::OutcomeReply;
}
