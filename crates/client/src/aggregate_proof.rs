//! Proves a message with one BLS aggregate, for a verifier to whom a list of signatures is too
//! large or too costly. Validators certify about two checkpoints a second that way, and only the
//! few whose turn it is to aggregate serve them, so all are asked.

use futures::{StreamExt, stream::FuturesUnordered};
use tidewater_proof::{Certificate, Chain, Decode, Delivery, Epoch, MessageId, MessageProof};
use tidewater_wire::{
    Channel, Unanswered,
    pb::{CertificatesRequest, validator_client::ValidatorClient},
};
use tokio::time::timeout;

use crate::{Client, Error, replicas::DEADLINE, stand_in::StandIn};

impl Client {
    /// A verified proof of the message that the source sent under a number, whose certificate is
    /// an aggregate. `validators` should reach the source's sitting committee, and none is trusted.
    /// It works from about a second after the message was sent until the source prunes it.
    pub async fn prove_with_aggregate(
        &self,
        id: MessageId,
        validators: &[Channel],
    ) -> Result<MessageProof, Error> {
        self.ledger(id.lane.destination)?;
        let tip = self.tip_including(id).await?;
        // Fails at once if the message has been pruned.
        self.sent(id, tip.header().outbound[id.lane.destination.index()]).await?;
        let attempt = async |validator: &Channel| {
            let certificate = first_aggregate_including(id, validator.clone()).await?;
            self.prove_under(id, certificate).await
        };
        let proofs = FuturesUnordered::from_iter(validators.iter().map(attempt));
        let first = timeout(DEADLINE, proofs.filter_map(std::future::ready).next()).await;
        let none = || {
            Unanswered::Unavailable(
                "no validator served an aggregate that includes the message".into(),
            )
        };
        Ok(first.ok().flatten().ok_or_else(none)?)
    }

    async fn prove_under(&self, id: MessageId, certificate: Certificate) -> Option<MessageProof> {
        let (source, checkpoint) = (self.ledger(id.lane.source).ok()?, &certificate.checkpoint);
        let excerpt = self.sent(id, *checkpoint.lane(id.lane.destination)?).await.ok()?;
        let stand_in = StandIn::new(source.clone());
        let known = stand_in.handovers_in(Some(checkpoint.era), Epoch(0)).await.ok()?;
        let recovery = known.recoveries.into_iter().find(|it| it.verify(&source.genesis).is_ok());
        let chain = Chain { recovery, handovers: known.certified };
        let proof = MessageProof::new(Delivery { certificate, excerpt }, &chain)?;
        proof.verify(&source.genesis).is_ok().then_some(proof)
    }
}

/// Not verified. Taking only the first leaves a lying validator one try.
async fn first_aggregate_including(id: MessageId, validator: Channel) -> Option<Certificate> {
    let includes = |it: &Certificate| {
        let head = it.checkpoint.lane(id.lane.destination);
        it.is_aggregate()
            && it.checkpoint.source == id.lane.source
            && head.is_some_and(|head| head.size > id.sequence.0)
    };
    let stream = ValidatorClient::new(validator).certificates(CertificatesRequest::default()).await;
    let mut frames = stream.ok()?.into_inner();
    loop {
        let certificates = frames.message().await.ok()??.certificates.into_iter();
        if let Some(found) = certificates.flat_map(Certificate::from_bytes).rfind(includes) {
            return Some(found);
        }
    }
}
