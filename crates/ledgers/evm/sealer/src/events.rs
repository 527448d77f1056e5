//! Decodes the gateway's numbered events.

use tidewater_agent::sealer::Recorded;
use tidewater_evm::abi::Gateway::GatewayEvents as Event;
use tidewater_evm::{Log, SolEventInterface};
use tidewater_host::RecordedDelivery;
use tidewater_protocol::{
    Bytes, Decode, DecodeError, LedgerId, Reader, Rules, Sequence, Versioned,
};

use crate::actions::decode_action;

/// The number and the contents of a log of the gateway. `None` unless it is a numbered event.
pub fn decode_event(log: &Log) -> Result<Option<(u64, Recorded)>, DecodeError> {
    let Ok(event) = Event::decode_log(log) else { return Ok(None) };
    Ok(Some(match event.data {
        Event::Started(it) => (it.number, Recorded::Started),
        Event::Sent(it) => {
            let (destination, sequence) = (LedgerId(it.destination), Sequence(it.sequence));
            (it.number, Recorded::Sent { destination, sequence, body: it.body.0 })
        }
        Event::Delivered(it) => {
            let recorded = RecordedDelivery {
                delivery: bare(it.delivery.0)?,
                end: Sequence(it.end),
                failures: Decode::from_bytes(it.failures.0)?,
                replies: Decode::from_bytes(it.replies.0)?,
                burned: Decode::from_bytes(it.burned.0)?,
            };
            (it.number, Recorded::Delivered(recorded.into()))
        }
        Event::Followed(it) => (it.number, Recorded::Followed(Box::new(bare(it.certificate.0)?))),
        Event::Noted(it) => (it.number, Recorded::Noted(it.note.0)),
        Event::LaneStopped(it) => (it.number, Recorded::LaneStopped(LedgerId(it.source))),
        Event::Acted(it) => (it.number, Recorded::Acted(decode_action(it.action))),
        _ => return Ok(None),
    }))
}

fn bare<T: Versioned>(bytes: Bytes) -> Result<T, DecodeError> {
    Reader::new(bytes).bare(Rules::TWO)
}
