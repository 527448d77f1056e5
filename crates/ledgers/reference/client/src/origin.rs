//! Reads a message's history on its source: its transaction, that transaction's arrival, and its
//! acknowledgement. Receipts are verified, but arrival times are only what replicas report.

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
    /// Returns the id of the transaction that sent a message. A refund or a reply has none, and
    /// gives "not yet".
    pub async fn sender(&self, message: MessageId) -> Result<TransactionId, Error> {
        let MessageId { lane, sequence } = message;
        let has_it = |it: &SequenceRange| {
            it.destination == lane.destination && it.sequences.contains(&sequence)
        };
        let sent_it = |entry: &LedgerEvent| matches!(entry, LedgerEvent::Transaction(TransactionEvent { result: TransactionResult::Accepted(spans), .. }) if spans.iter().any(has_it));
        let request = about(Subject::Outbound(outbound(message)));
        let receipt = self.reference(lane.source)?.find(request, sent_it).await?;
        Ok(TransactionId::in_receipt(&receipt).ok_or(LedgerError::NotYet)?)
    }

    /// Returns the earliest time at which a replica reports that a transaction reached it.
    pub async fn arrived_ms(&self, id: TransactionId) -> Option<u64> {
        self.arrivals(id).await.into_iter().min()
    }

    /// Like [`arrived_ms`](Self::arrived_ms), but only if f + 1 replicas report an arrival.
    pub async fn confirmed_arrived_ms(&self, id: TransactionId) -> Option<u64> {
        let arrivals = self.arrivals(id).await;
        let is_confirmed = self.reference(id.ledger).ok()?.quorums.confirms(arrivals.len());
        arrivals.into_iter().min().filter(|_| is_confirmed)
    }

    async fn arrivals(&self, id: TransactionId) -> Vec<u64> {
        let Ok(replicas) = self.reference(id.ledger) else { return Vec::new() };
        let request_fn = |stub: Stub| async move {
            Ok(stub.ledger().lookup(id.lookup(true)).await?.into_inner().arrived_ms)
        };
        replicas.gather(request_fn, |_| false).await.into_iter().flatten().flatten().collect()
    }

    /// Returns the receipt of the source's first block, from `first` to `last`, that acknowledged a
    /// message. A Byzantine replica can present a later block as the first.
    pub async fn acknowledgement(
        &self,
        message: MessageId,
        first: Height,
        last: Height,
    ) -> Result<Receipt, Error> {
        let replicas = self.reference(message.lane.source)?;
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
