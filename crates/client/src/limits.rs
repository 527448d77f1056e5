//! A ledger's limits and held transfers, on which f + 1 replicas agree, and the verified receipt
//! that ends a hold.

use tidewater_books::limits::{HeldTransfer, LaneSummary};
use tidewater_books::{Entry, Receipt};
use tidewater_proof::{Decode, Digest, Height, LedgerId, MessageId};
use tidewater_wire::Unanswered;
use tidewater_wire::pb::{self, lookup_request::Subject};

use crate::client::RETRY;
use crate::miss::Miss;
use crate::replicas::{Route, Stub};
use crate::{Client, Error};

fn place(id: MessageId) -> pb::LanePlace {
    pb::LanePlace { ledger: id.lane.source.0.into(), sequence: id.sequence.0 }
}

impl Client {
    /// The positions and limits of each lane into `ledger`.
    pub async fn limits(&self, ledger: LedgerId) -> Result<Vec<LaneSummary>, Error> {
        self.ask_limits(ledger, None).await
    }

    /// One page of a lane's held transfers, in order, from the number of `first` on.
    /// An empty page ends them.
    pub async fn held(&self, first: MessageId) -> Result<Vec<HeldTransfer>, Error> {
        self.ledger(first.lane.source)?;
        self.ask_limits(first.lane.destination, Some(place(first))).await
    }

    async fn ask_limits<T: Decode + PartialEq>(
        &self,
        ledger: LedgerId,
        held_from: Option<pb::LanePlace>,
    ) -> Result<T, Error> {
        let question = |mut stub: Stub| async move {
            let reply = stub.limits(pb::LimitsRequest { held_from }).await?.into_inner();
            Ok((Height(reply.height), T::from_bytes(reply.answer)?))
        };
        Ok(self.ledger(ledger)?.agree(question).await?)
    }

    /// The verified receipt of the release or failure of a transfer that was held. Its entry is an
    /// [`Entry::Resolved`], for the message with this `leaf` hash if one is given.
    /// "Not yet" while the transfer is held.
    pub async fn resolution(&self, id: MessageId, leaf: Option<Digest>) -> Result<Receipt, Error> {
        self.ledger(id.lane.source)?;
        let replicas = self.ledger(id.lane.destination)?;
        let question = |mut stub: Stub| async move {
            let subject = Some(Subject::Resolution(place(id)));
            let request = pb::LookupRequest { subject, ..Default::default() };
            let receipt = replicas.receipt_in(stub.lookup(request).await?.into_inner())?;
            let is_it = matches!(receipt.entry, Entry::Resolved(it)
                if (it.source, it.sequence) == (id.lane.source, id.sequence)
                    && leaf.is_none_or(|leaf| leaf == it.leaf));
            Miss::unless(is_it, "another transfer's resolution").map(|()| receipt)
        };
        Ok(replicas.ask(Route::Spread, question).await?)
    }

    /// Waits for that receipt, for as long as the transfer is held.
    pub async fn await_resolution(&self, id: MessageId, leaf: Digest) -> Result<Receipt, Error> {
        loop {
            match self.resolution(id, Some(leaf)).await {
                Err(Error::Unanswered(Unanswered::NotYet | Unanswered::Unavailable(_))) => {
                    tokio::time::sleep(4 * RETRY).await;
                }
                ended => return ended,
            }
        }
    }
}
