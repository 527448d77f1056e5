//! What became of a message. Every answer is about bytes, and not only about a number: a forged
//! or restored source can give one number to two messages.

use futures::StreamExt;
use tidewater_connector::{
    GrpcLedger, LedgerError, Source,
    replicas::{ReplicaError, Route},
};
use tidewater_ledger_state::{BoundReceipt, Outcome, OutcomeProof, Receipt};
use tidewater_protocol::{
    BatchWithProof, Certificate, Decode, Delivery, Message, MessageId, MessageProof, TreeHead,
    VerifiedHeader,
};

use crate::{Client, Error, MessageStatus, client::RETRY, lookup::Lookups};

impl Client {
    /// What the destination has applied under a number. Compare the bytes with those that you mean.
    pub async fn status(&self, id: MessageId) -> Result<MessageStatus, Error> {
        self.ledger(id.lane.source)?;
        Ok(self.ledger(id.lane.destination)?.find_message(id).await?)
    }

    /// The receipt that covers a number and some that follow it, for one who reads a whole lane.
    /// They show no bytes.
    pub async fn lane_receipts(&self, id: MessageId) -> Result<MessageStatus<Vec<Receipt>>, Error> {
        self.ledger(id.lane.source)?;
        Ok(self.ledger(id.lane.destination)?.find_number(id, true).await?)
    }

    /// Waits until the destination has applied a message's number, and returns the verified
    /// receipt of these very bytes. Fails with [`Error::Displaced`] if other bytes took the number.
    pub async fn receipt(&self, message: &Message) -> Result<BoundReceipt, Error> {
        let id = message.id;
        self.ledger(id.lane.source)?;
        let destination = self.ledger(id.lane.destination)?;
        let covers = |block: &VerifiedHeader| {
            block.header().applied.get(id.lane.source.index()) > Some(&id.sequence.0)
        };
        GrpcLedger::new(destination.clone())
            .checkpoints(false)
            .any(async |next| covers(&next.finality))
            .await;
        loop {
            match self.status(id).await {
                Ok(MessageStatus::Applied(bound)) => {
                    let is_ours = bound.batch.only_message().is_ok_and(|it| it == *message);
                    return if is_ours { Ok(*bound) } else { Err(Error::Displaced(id)) };
                }
                Ok(MessageStatus::Pruned) => return Err(LedgerError::Pruned.into()),
                Ok(MessageStatus::Pending) | Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// A final header of the source that includes a message. "Not yet" if there is no such message.
    pub async fn tip_including(&self, id: MessageId) -> Result<VerifiedHeader, Error> {
        let includes = |tip: &VerifiedHeader| {
            let head = tip.header().outbound.get(id.lane.destination.index());
            head.is_some_and(|head| head.size > id.sequence.0)
        };
        if let Some(tip) = Some(self.tip(id.lane.source).await?).filter(includes) {
            return Ok(tip);
        }
        let newest = self.ledger(id.lane.source)?.newest().await?;
        Ok(Some(newest).filter(includes).ok_or(LedgerError::NotYet)?)
    }

    /// A message as its source has it, with its verified inclusion proof under `head`.
    pub async fn sent(&self, id: MessageId, head: TreeHead) -> Result<BatchWithProof, Error> {
        let source = GrpcLedger::new(self.ledger(id.lane.source)?.clone());
        match source.read(id.lane.destination, id.sequence..id.sequence.next(), head, 0).await {
            // The head shows that it was sent.
            Err(LedgerError::NotYet) => {
                Err(LedgerError::Unavailable("they are behind".into()).into())
            }
            read => Ok(read?),
        }
    }

    /// A proof of the message that the source sent under a number, and of as much of its outcome
    /// as can be shown now. Anyone can check it offline from the genesis.
    pub async fn prove(&self, id: MessageId) -> Result<OutcomeProof, Error> {
        self.ledger(id.lane.destination)?;
        let tip = self.tip_including(id).await?;
        let head = tip.header().outbound[id.lane.destination.index()];
        let (sent, settled) = futures::join!(self.sent(id, head), self.certified_receipt(id));
        let is_the_same = |applied: &BatchWithProof| match &sent {
            Ok(sent) => sent.messages == applied.messages,
            Err(error) => *error == LedgerError::Pruned.into(),
        };
        match settled {
            Ok((certified, bound)) if is_the_same(&bound.batch) => {
                let refund = self.refund(&bound).await;
                let receipt = bound.receipt;
                let genesis = &self.ledger(id.lane.source)?.genesis;
                let mut proof = OutcomeProof::Settled { certified, receipt, refund };
                // The refund's number may have been taken by other bytes, or it may have been refused.
                if proof.verify(genesis).is_err()
                    && let OutcomeProof::Settled { refund, .. } = &mut proof
                {
                    *refund = None;
                }
                Ok(proof)
            }
            _ => Ok(OutcomeProof::Sent { signed_header: tip.proof().clone(), batch: sent? }),
        }
    }

    /// What the destination applied under a number, with the certificate that it came under.
    async fn certified_receipt(
        &self,
        id: MessageId,
    ) -> Result<(MessageProof, BoundReceipt), Error> {
        let (source, destination) =
            (self.ledger(id.lane.source)?, self.ledger(id.lane.destination)?);
        let question = |stub| async move {
            let (bound, certificate) = destination.bound_receipt(stub, id, true).await?;
            let certificate = Certificate::from_bytes(certificate)?;
            let handovers = &GrpcLedger::chain_to(source, &certificate.checkpoint).await?;
            let no_proof = || ReplicaError::Failed("a certificate that leads to no proof".into());
            let proof =
                MessageProof::new(Delivery { certificate, batch: bound.batch.clone() }, handovers);
            let proof = proof.ok_or_else(no_proof)?;
            proof.verify(&source.genesis)?;
            Ok((proof, bound))
        };
        Ok(destination.ask(Route::RoundRobin, question).await?)
    }

    async fn refund(&self, bound: &BoundReceipt) -> Option<BoundReceipt> {
        let Ok((Message { id, .. }, Outcome::Failed(refused))) = bound.outcome() else {
            return None;
        };
        let sequence = refused.refund?;
        match self.status(MessageId { lane: id.lane.reverse(), sequence }).await {
            Ok(MessageStatus::Applied(refund)) => Some(*refund),
            _ => None,
        }
    }
}
