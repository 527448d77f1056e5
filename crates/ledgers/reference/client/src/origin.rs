//! What a message's source knows of it: who sent it, when that arrived, and when it was acknowledged.
//! The receipts are verified. A time of arrival is a replica's own word.

use tidewater_connector::{LedgerError, replicas::Stub};
use tidewater_ledger_rpc::{
    LedgerStub,
    pb::{self, ACKNOWLEDGEMENT_BLOCKS, lookup_request::Subject},
};
use tidewater_ledger_state::{
    LedgerEvent, Receipt, SequenceRange, TransactionEvent, TransactionResult,
};
use tidewater_protocol::{Height, MessageId};

use crate::{
    Client, Error, TransactionId,
    lookup::{Lookups, about},
};

fn outbound(MessageId { lane, sequence }: MessageId) -> pb::LanePlace {
    pb::LanePlace { ledger: lane.destination.0.into(), sequence: sequence.0 }
}

impl Client {
    /// The id of the transaction that sent a message. A refund or a reply has none, and is "not yet".
    pub async fn sender(&self, message: MessageId) -> Result<TransactionId, Error> {
        let MessageId { lane, sequence } = message;
        let has_it = |it: &SequenceRange| {
            it.destination == lane.destination && it.sequences.contains(&sequence)
        };
        let sent_it = |entry: &LedgerEvent| matches!(entry, LedgerEvent::Transaction(TransactionEvent { result: TransactionResult::Accepted(spans), .. }) if spans.iter().any(has_it));
        let request = about(Subject::Outbound(outbound(message)));
        let receipt = self.ledger(lane.source)?.find(request, sent_it).await?;
        Ok(TransactionId::in_receipt(&receipt).ok_or(LedgerError::NotYet)?)
    }

    /// When a transaction, waiting or final, first reached a replica that still remembers it.
    pub async fn arrived_ms(&self, id: TransactionId) -> Option<u64> {
        self.arrivals(id).await.into_iter().min()
    }

    /// The same, if f + 1 replicas, and so an honest one, say that it has reached them.
    pub async fn confirmed_arrived_ms(&self, id: TransactionId) -> Option<u64> {
        let arrivals = self.arrivals(id).await;
        let is_confirmed = self.ledger(id.ledger).ok()?.quorums.confirms(arrivals.len());
        arrivals.into_iter().min().filter(|_| is_confirmed)
    }

    async fn arrivals(&self, id: TransactionId) -> Vec<u64> {
        let Ok(replicas) = self.ledger(id.ledger) else { return Vec::new() };
        let question = |stub: Stub| async move {
            Ok(stub.ledger().lookup(id.lookup(true)).await?.into_inner().arrived_ms)
        };
        replicas.gather(question, |_| false).await.into_iter().flatten().flatten().collect()
    }

    /// The receipt of the first block of its source, from `first` to `last`, that acknowledged a
    /// message. A lying replica can pass a later one off as the first.
    pub async fn acknowledgement(
        &self,
        message: MessageId,
        first: Height,
        last: Height,
    ) -> Result<Receipt, Error> {
        let replicas = self.ledger(message.lane.source)?;
        for from_height in (first.0..=last.0).step_by(ACKNOWLEDGEMENT_BLOCKS as usize) {
            let request = about(Subject::Acknowledged(outbound(message)));
            let covers = |entry: &LedgerEvent| matches!(*entry, LedgerEvent::Acknowledged { source, count, .. } if source == message.lane.destination && message.sequence.0 < count);
            match replicas.find(pb::LookupRequest { from_height, ..request }, covers).await {
                Err(LedgerError::NotYet) => {}
                found => return Ok(found?),
            }
        }
        Err(LedgerError::NotYet.into())
    }
}
