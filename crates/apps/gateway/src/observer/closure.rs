//! What a message's status says when its lane was closed before its source learnt an outcome
//! (docs/operating/leaving.md).

use tidewater_connector::InboundLane;
use tidewater_ledger_state::limits::Cause as ClaimCause;
use tidewater_protocol::MessageId;
use tokio::time::timeout;

use super::status::SEARCH;
use crate::{Cause, Observer, Stage, Waiting};

impl Observer {
    /// Explains why `message` stays at `stage`, if either end has closed its lane. `reverse` is the source's
    /// report, and `inbound` the destination's.
    pub(super) async fn explain_closure(
        &self,
        message: MessageId,
        stage: Stage,
        reverse: Option<&InboundLane>,
        inbound: Option<&InboundLane>,
    ) -> Option<Waiting> {
        let MessageId { lane, sequence } = message;
        let [source, destination] = [lane.source, lane.destination].map(|it| self.ledger_name(it));
        let reason = if let Some(reverse) = reverse.filter(|it| it.is_closed()) {
            let claim = self.find_claim(lane.reverse(), |it| it == ClaimCause::Closed(sequence));
            let claim = match timeout(SEARCH, claim).await {
                Ok(Ok(Some(number))) => format!(
                    "Its value is claim {number} of lane {destination}/{source}, which the governors of {source} pay out or dismiss"
                ),
                Ok(Ok(None)) if sequence.0 < reverse.confirmed_sent => {
                    "No claim on it is open".into()
                }
                Ok(Ok(None)) => "The lane's transfers have not all become claims yet".into(),
                Ok(Err(_)) | Err(_) => "The lane's claims could not be read".into(),
            };
            format!(
                "ledger {source} has closed its lanes with {destination}, and learns no outcome. {claim}"
            )
        } else {
            inbound.filter(|it| it.is_closed())?;
            format!(
                "ledger {destination} has closed its lanes with {source}. A transfer without an outcome becomes a claim once the governors of {source} close theirs"
            )
        };
        let doubt = if stage == Stage::Unknown { "cannot tell how far it came: " } else { "" };
        Some(Waiting { cause: Cause::Closed, reason: format!("{doubt}{reason}") })
    }
}
