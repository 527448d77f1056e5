//! Message proofs under one BLS aggregate, for verifiers that cannot afford a list of signatures.
//! The gateway and `tidewater proof --aggregate` both use this module.

use tidewater_aggregator::{anchored_genesis, request_aggregate};
use tidewater_connector::LedgerError;
use tidewater_ledger_client::Error;
use tidewater_ledger_state::OutcomeProof;
use tidewater_protocol::{Chain, Delivery, Era, Header, MessageName, MessageProof};

use crate::{Observer, observer::sent};

impl Observer {
    /// Asks the validators for BLS votes, and returns a verified proof that the source sent message
    /// `id`. This works until the source prunes the message.
    pub async fn prove_with_aggregate(&self, name: MessageName) -> Result<OutcomeProof, Error> {
        let id = name.id;
        let (genesis, to) = (self.network.genesis(), id.lane.destination);
        let tip = match self.client.unless_lost(name, self.client.tip_for_proof(id).await).await {
            Ok(tip) => tip,
            Err(error) => return self.client.unless_ambiguous(name, Era(0), Err(error)).await,
        };
        // Fails at once if the message has been pruned.
        self.client.sent(id, tip.header().lane_head(to)).await?;

        let unusable = |why: &str| Error::from(LedgerError::Unavailable(why.into()));
        let committee_history = self.committee_history(id.lane.source, Some(tip.header())).await;
        let validators = committee_history.validators(committee_history.epoch());
        let validators = Vec::from_iter(validators.iter().map(|it| self.validators.channel(it)));
        let source = &*self.ledgers[id.lane.source.index()].chain.source;
        let includes = |header: &Header| sent(header, to) > id.sequence.0;
        let sitting = (committee_history.epoch(), committee_history.current());
        let certified = request_aggregate(genesis, source, includes, sitting, &validators).await?;

        let head = certified.checkpoint().lane(to).ok_or_else(|| unusable("no such lane"))?;
        let batch = self.client.sent(id, *head).await?;
        let delivery = Delivery { certificate: certified.certificate().clone(), batch };
        let admission = self.network.admission(id.lane.source).unwrap_or_default().to_proof();
        let proof = MessageProof::new(delivery, &Chain { admission, ..committee_history.chain() });
        let proof = proof.filter(|it| it.verify(&anchored_genesis(&self.network)).is_ok());
        let proof = proof.ok_or_else(|| unusable("a handover is not certified yet"))?;
        self.client.proof_of(name, OutcomeProof::Certified(proof)).await
    }
}
