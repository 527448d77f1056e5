//! The ledger's limits and held transfers. The answers carry no proof, only their height.

use std::sync::Arc;

use tidewater_proof::{Encode, Sequence};
use tidewater_wire::pb;

use super::desk::Desk;
use super::{Answer, Parts, Visitor};

const HELD_PER_PAGE: usize = 256;

impl Parts {
    pub(super) async fn limits(
        self: &Arc<Self>,
        visitor: &Visitor,
        request: pb::LimitsRequest,
    ) -> Answer<pb::LimitsReply> {
        let held_from = match request.held_from {
            Some(place) => Some((self.other_ledger(place.ledger)?, Sequence(place.sequence))),
            None => None,
        };
        let asked = self.settled(Desk::Enquiries, visitor, move |books| match held_from {
            Some((source, first)) => {
                let lane = books.limits().inbound(source);
                lane.map_or(Vec::new(), |lane| lane.held_from(first, HELD_PER_PAGE)).to_bytes()
            }
            None => books.limit_summaries().to_bytes(),
        });
        let (height, answer) = asked.await?;
        Ok(pb::LimitsReply { height: height.0, answer })
    }
}
