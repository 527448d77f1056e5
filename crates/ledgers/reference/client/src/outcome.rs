//! Reads and proves the outcome of a message. Every answer is about the message's bytes, because a
//! forged or restored source can give one sequence number to two messages.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tidewater_aggregator::anchored_genesis;
use tidewater_connector::{
    Destination, GrpcLedger, LedgerError, Source, pb,
    replicas::{ReplicaError, Route, Stub},
};
use tidewater_ledger_state::{
    BoundReceipt, Outcome, OutcomeProof, Receipt, SourceReceipt, VerifiedSourceReceipt,
    settlement_position,
};
use tidewater_protocol::{
    BatchWithProof, Certificate, Chain, Decode, Delivery, EpochState, Era, Handover, Header, Lane,
    Message, MessageBatch, MessageId, MessageName, MessageProof, TreeHead, VerifiedHeader,
};
use tokio::time::timeout;

use crate::{
    Client, Error, MessageStatus, Resolution,
    client::RETRY,
    displacement::{agreed_status, check_kept, is_unstamped, judge, resolve_message},
    lookup::Lookups,
    naming::{adopted_era, predates},
};

/// How often a sender that waits for a receipt asks whether its source has lost the message.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a proof that lacks an outcome waits to hear whether there is one.
const SECOND_LOOK: Duration = Duration::from_secs(2);

impl Client {
    /// Returns what the destination has applied under a sequence number. The caller must compare
    /// the bytes with those that it expects.
    pub async fn status(&self, id: MessageId) -> Result<MessageStatus, Error> {
        self.ledger(id.lane.source)?;
        Ok(self.ledger(id.lane.destination)?.find_message(id).await?)
    }

    /// Like [`status`](Self::status), but never from a stale replica. It needs a quorum of the
    /// destination.
    pub async fn agreed_status(&self, id: MessageId) -> Result<MessageStatus, Error> {
        self.ledger(id.lane.source)?;
        Ok(agreed_status(self.ledger(id.lane.destination)?, id).await?)
    }

    /// Like [`status`](Self::status), for a caller that was shown other bytes than `is_ours`
    /// accepts. If this shows them too, its message is displaced, unless its source has
    /// [lost](Self::check_not_lost) it. It needs a quorum of both ledgers.
    pub async fn current_status(
        &self,
        id: MessageId,
        is_ours: impl Fn(&MessageBatch) -> bool,
    ) -> Result<MessageStatus, Error> {
        let (source, destination) =
            (self.ledger(id.lane.source)?, self.ledger(id.lane.destination)?);
        let shown = agreed_status(destination, id).await?;
        Ok(match judge(source, destination, id, shown, is_ours, ready(Ok(()))).await? {
            Resolution::Applied(it) | Resolution::Displaced(it) => MessageStatus::Applied(it),
            Resolution::Pending => MessageStatus::Pending,
            Resolution::Pruned => MessageStatus::Pruned,
        })
    }

    /// Returns the receipt that covers a sequence number and some that follow, for reading a whole
    /// lane. They do not show the messages' bytes.
    pub async fn lane_receipts(&self, id: MessageId) -> Result<MessageStatus<Vec<Receipt>>, Error> {
        self.ledger(id.lane.source)?;
        Ok(self.ledger(id.lane.destination)?.find_number(id, true).await?)
    }

    /// Waits until the destination has applied a message's sequence number, and returns the
    /// verified receipt for exactly these bytes. Fails with [`Error::Displaced`] if other bytes
    /// were applied, unless a recovery that will reopen the number waits for its adoption.
    /// Fails with a [loss](Error::is_loss) if a restore has lost the message, which may have taken effect.
    pub async fn receipt(&self, message: &Message) -> Result<BoundReceipt, Error> {
        let id = message.id;
        let (source, destination) =
            (self.ledger(id.lane.source)?, self.ledger(id.lane.destination)?);
        let covers = |block: &VerifiedHeader| block.header().cursor(id.lane.source) > id.sequence.0;
        let waiters = self.waiters(id.lane.destination)?;
        let lost = async {
            loop {
                tokio::time::sleep(LOSS_CHECK_INTERVAL).await;
                if Box::pin(check_kept(source, message)).await.is_err_and(|it| it.is_loss()) {
                    break;
                }
            }
        };
        tokio::select! {
            () = waiters.await_header(GrpcLedger::new(destination.clone()), covers) => {}
            () = lost => {}
        }
        loop {
            match resolve_message(source, destination, message).await {
                Ok(Resolution::Applied(bound)) => return Ok(*bound),
                Ok(Resolution::Displaced(other)) => {
                    let is_ours = self.was_sent_unstamped(message, &other.batch.messages).await?;
                    return is_ours.then_some(*other).ok_or(Error::Displaced(id));
                }
                Ok(Resolution::Pruned) => return Err(LedgerError::Pruned.into()),
                Ok(Resolution::Pending)
                | Err(Error::Ledger(LedgerError::NotYet | LedgerError::Unavailable(_))) => {
                    tokio::time::sleep(RETRY).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether `applied` is `message` as an earlier release sent it. A transaction's receipt does not
    /// show which release executed it, so the source is asked.
    async fn was_sent_unstamped(
        &self,
        message: &Message,
        applied: &MessageBatch,
    ) -> Result<bool, Error> {
        let id = message.id;
        if !is_unstamped(applied, message) {
            return Ok(false);
        }
        let head = self.newest(id.lane.source).await?.header().lane_head(id.lane.destination);
        Ok(id.sequence.0 < head.size && self.sent(id, head).await?.messages == *applied)
    }

    /// Returns a message's outcome from its source alone, which may be any kind of ledger. Fails
    /// with "not yet" while the source cannot tell.
    pub async fn source_receipt(
        &self,
        name: impl Into<MessageName>,
    ) -> Result<(SourceReceipt, VerifiedSourceReceipt), Error> {
        let name = name.into();
        let found = Box::pin(self.kept_source_receipt(name)).await;
        let found = self.unless_ambiguous(name, Era(0), found).await?;
        Box::pin(self.check_not_forked(name, name.id.lane.source, false)).await.map(|()| found)
    }

    /// Like [`source_receipt`](Self::source_receipt), for a caller that rules out an ambiguous id itself.
    pub async fn kept_source_receipt(
        &self,
        name: MessageName,
    ) -> Result<(SourceReceipt, VerifiedSourceReceipt), Error> {
        let id = name.id;
        let source = self.ledger(id.lane.source)?;
        let destination = id.lane.destination.0.into();
        let request = pb::OutcomeRequest { destination, sequence: id.sequence.0 };
        // A receipt from before a recovery still verifies, so one replica must not be able to replay it.
        let tip = self.newest(id.lane.source).await?;
        (tip.header().era >= name.era).then_some(()).ok_or(LedgerError::NotYet)?;
        let eras = |header: &Header| settlement_position(header, id.lane.destination).0;
        let current = eras(tip.header());
        let request_fn = |stub: Stub| async move {
            let reply = stub.relay().outcome(request).await?.into_inner();
            let mut receipt = SourceReceipt::from_bytes(reply.receipt)?;
            let header = &receipt.signed_header.header;
            let mut is_current = eras(header) >= current;
            // Under rules 2 the receipt's header lacks the row that says which era the source had adopted.
            if !is_current && !header.has_all_rows() {
                let whole = GrpcLedger::new(source.clone()).header_at(header.height).await;
                is_current = whole.is_ok_and(|it| {
                    it.checkpoint().block == header.digest() && eras(it.header()) >= current
                });
            }
            ReplicaError::unless(is_current, "a receipt from before a recovery")?;
            if self.network.has_joined(id.lane.source.max(id.lane.destination)) {
                self.complete_chain(id.lane.reverse(), &mut receipt).await;
            }
            self.renew_recovery(&mut receipt).await;
            let verified = receipt.verify(&anchored_genesis(&self.network.latest()));
            let verified = verified.map_err(|error| ReplicaError::Failed(error.to_string()))?;
            ReplicaError::unless(verified.message.id == id, "another message's receipt")?;
            Ok((receipt, verified))
        };
        let found = source.ask(Route::RoundRobin, request_fn).await;
        let found = self.unless_lost(name, found.map_err(Error::from)).await?;
        self.check_identity(name, &found.0.batch.messages, found.0.signed_header.header.era)
            .await?;
        // Nor may one replica answer while the others know that the reverse lane is frozen.
        let lanes = self.inbound(id.lane.source).await?;
        let is_settled =
            lanes.iter().any(|it| it.source == id.lane.destination && it.settled > id.sequence.0);
        Ok(is_settled.then_some(found).ok_or(LedgerError::NotYet)?)
    }

    /// The source keeps the destination's recovery as it adopted it. If the destination has revised its
    /// keys, this takes the proof that the new ones have signed (protocol.md, rule 5.11).
    async fn renew_recovery(&self, receipt: &mut SourceReceipt) -> Option<()> {
        let (recovery, checkpoint) =
            (receipt.chain.recovery.as_mut()?, &receipt.certificate.checkpoint);
        self.network.latest_genesis().ring.newest(checkpoint.source)?;
        let chain = GrpcLedger::chain_to(self.ledger(checkpoint.source).ok()?, checkpoint).await;
        *recovery = chain.ok()?.recovery?;
        Some(())
    }

    /// Supplies the beginning of a receipt's chain, which its source lacks if it has missed a change of
    /// committee: the admission with which `lane` began, and the handovers before the first that the
    /// source followed. Any ledger may show those.
    async fn complete_chain(&self, lane: Lane, receipt: &mut SourceReceipt) -> Option<()> {
        let network = self.network.latest();
        let (chain, checkpoint) = (&mut receipt.chain, &receipt.certificate.checkpoint);
        let admission = network.admission(lane.source.max(lane.destination));
        if let Some(admission) = admission.filter(|_| chain.admission.0.is_empty()) {
            chain.admission = admission.to_proof();
        }
        if chain.recovery.is_none() && chain.leading_to(checkpoint).is_none() {
            let followed = chain.handovers.first().map_or(checkpoint.epoch, Handover::epoch);
            let start = Chain::from(chain.admission.clone());
            let mut state =
                EpochState::from_lane_chain(&anchored_genesis(&network), lane, &start).ok()?.0;
            while state.epoch() < followed {
                let ask = async |ledger| {
                    let ledger = GrpcLedger::new(self.ledger(ledger).ok()?.clone());
                    let link = ledger.chain_link(lane.source, Era(0), state.epoch().next()).await;
                    let handover = link.ok()??.handovers.pop()?;
                    Some((state.apply_handover(&handover, network.genesis()).ok()?, handover))
                };
                let mut answers = FuturesUnordered::from_iter(network.ledgers().map(ask));
                let (next, handover) = loop {
                    if let Some(found) = answers.next().await? {
                        break found;
                    }
                };
                drop(answers);
                chain.handovers.push(handover);
                state = next;
            }
        }
        *chain = chain.leading_to(checkpoint)?;
        Some(())
    }

    /// Returns a final header of the source that includes a message, or "not yet" if there is no
    /// such message.
    pub async fn tip_including(&self, id: MessageId) -> Result<VerifiedHeader, Error> {
        let includes = |tip: &VerifiedHeader| {
            let head = tip.header().outbound.get(id.lane.destination.index());
            head.is_some_and(|head| head.size > id.sequence.0)
        };
        if let Some(tip) = Some(self.tip(id.lane.source).await?).filter(includes) {
            return Ok(tip);
        }
        let newest = self.ledger(id.lane.source)?.newest_on_chain().await?;
        Ok(Some(newest).filter(includes).ok_or(LedgerError::NotYet)?)
    }

    /// Like [`tip_including`](Self::tip_including), but a key that may not read the lane is refused
    /// for a message that does not exist, as it will be for one that does.
    pub async fn tip_for_proof(&self, id: MessageId) -> Result<VerifiedHeader, Error> {
        let tip = self.tip_including(id).await;
        if matches!(tip, Err(Error::Ledger(LedgerError::NotYet)))
            && let Err(error) = self.sent(id, TreeHead::default()).await
            && error.is_refusal()
        {
            return Err(error);
        }
        tip
    }

    /// Returns a message from its source, with its verified inclusion proof under `head`.
    pub async fn sent(&self, id: MessageId, head: TreeHead) -> Result<BatchWithProof, Error> {
        let source = GrpcLedger::new(self.ledger(id.lane.source)?.clone());
        let read = source.read(id.lane.destination, id.sequence..id.sequence.next(), head, 0);
        read.await.map_err(Error::of_sent_message)
    }

    /// Returns a proof of the message that the source sent, and of as much of its outcome as can be
    /// shown now. Anyone can verify it offline from the genesis, once [`proof_file`](Self::proof_file) has
    /// added the keys of ledgers that have joined or revised them.
    pub async fn prove(&self, name: impl Into<MessageName>) -> Result<OutcomeProof, Error> {
        let name = name.into();
        match self.unless_lost(name, self.strongest_proof(name).await).await {
            Ok(proof) => self.proof_of(name, proof).await,
            Err(error) => self.unless_ambiguous(name, Era(0), Err(error)).await,
        }
    }

    /// The proof that shows most of the message that the source has under the number of `name`.
    async fn strongest_proof(&self, name: MessageName) -> Result<OutcomeProof, Error> {
        let id = name.id;
        self.ledger(id.lane.destination)?;
        let tip = self.tip_for_proof(id).await?;
        let head = tip.header().lane_head(id.lane.destination);
        let (sent, mut settled) =
            futures::join!(self.sent(id, head), self.certified_receipt(id, None));
        // A recovery may have reopened the number. Without the source's bytes, only the destination's current
        // replicas can tell a true receipt from the forgery's that it has replaced.
        if matches!(sent, Err(Error::Ledger(LedgerError::Pruned)))
            && settled.as_ref().is_ok_and(|(_, bound)| adopted_era(bound) < tip.header().era)
        {
            settled = match self.agreed_status(id).await? {
                MessageStatus::Applied(it) => {
                    self.certified_receipt(id, Some(&it.batch.messages)).await
                }
                MessageStatus::Pending | MessageStatus::Pruned => Err(LedgerError::Pruned.into()),
            };
        }
        let is_the_same = |applied: &BatchWithProof| match &sent {
            Ok(sent) => sent.messages == applied.messages,
            Err(error) => *error == LedgerError::Pruned.into(),
        };
        match settled {
            Ok((certified, bound)) if is_the_same(&bound.batch) && !predates(&bound, name) => {
                let refund = self.refund(&bound).await;
                let receipt = bound.receipt;

                let mut proof = OutcomeProof::Settled { certified, receipt, refund };
                // Other bytes may have been applied under the refund's sequence number, or the
                // refund may have failed.
                if proof.verify(&anchored_genesis(&self.network.latest())).is_err()
                    && let OutcomeProof::Settled { refund, .. } = &mut proof
                {
                    *refund = None;
                }
                Ok(proof)
            }
            settled => {
                if let Ok((receipt, _)) = self.kept_source_receipt(name).await {
                    return Ok(OutcomeProof::FromSource(receipt));
                }
                let batch = sent?;
                if let Err(silence @ Error::Ledger(LedgerError::Unavailable(_))) = settled
                    && Box::pin(self.has_outcome(id, &batch.messages)).await
                {
                    return Err(silence);
                }
                Ok(OutcomeProof::Sent { signed_header: tip.proof().clone(), batch })
            }
        }
    }

    /// Whether either ledger shows that the destination has applied message `id`, which is `sent`.
    async fn has_outcome(&self, id: MessageId, sent: &MessageBatch) -> bool {
        let Lane { source, destination } = id.lane;
        let shown = timeout(SECOND_LOOK, self.status(id));
        match futures::join!(shown, timeout(SECOND_LOOK, self.inbound(source))) {
            (Ok(Ok(MessageStatus::Applied(it))), _) => it.batch.messages == *sent,
            (Ok(Ok(_)), _) => false,
            (_, lanes) => (lanes.into_iter().flatten().flatten())
                .any(|it| it.source == destination && it.acknowledged > id.sequence.0),
        }
    }

    /// Returns what the destination applied under a sequence number, with the certificate that
    /// covered it. A replica that shows other bytes than those `expected` is passed over.
    async fn certified_receipt(
        &self,
        id: MessageId,
        expected: Option<&MessageBatch>,
    ) -> Result<(MessageProof, BoundReceipt), Error> {
        let (source, destination) =
            (self.ledger(id.lane.source)?, self.ledger(id.lane.destination)?);
        let request_fn = |stub| async move {
            let (bound, certificate) = destination.bound_receipt(stub, id, true).await?;
            let is_expected = expected.is_none_or(|it| *it == bound.batch.messages);
            ReplicaError::unless(is_expected, "a receipt from before an adoption")?;
            let certificate = Certificate::from_bytes(certificate)?;
            let handovers = &GrpcLedger::chain_to(source, &certificate.checkpoint).await?;
            let no_proof = || ReplicaError::Failed("a certificate that leads to no proof".into());
            let proof =
                MessageProof::new(Delivery { certificate, batch: bound.batch.clone() }, handovers);
            let proof = proof.ok_or_else(no_proof)?;
            proof.verify(&anchored_genesis(&self.network.latest()))?;
            Ok((proof, bound))
        };
        Ok(destination
            .ask_in_era(Route::RoundRobin, request_fn, |it: &(_, BoundReceipt)| &it.1.receipt)
            .await?)
    }

    async fn refund(&self, bound: &BoundReceipt) -> Option<BoundReceipt> {
        let Ok((Message { id, .. }, Outcome::Failed(refused))) = bound.outcome() else {
            return None;
        };
        let sequence = refused.refund()?;
        match self.status(MessageId { lane: id.lane.reverse(), sequence }).await {
            Ok(MessageStatus::Applied(refund)) => Some(*refund),
            _ => None,
        }
    }
}
