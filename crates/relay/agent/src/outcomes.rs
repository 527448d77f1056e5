//! The outcomes that the application is told (protocol.md, section 7, "Outcomes").
//!
//! The host gives each outcome under the root that the destination reported. It counts only if that
//! root is a prefix of this ledger's own lane, which is checked here. Each outcome is reported once,
//! in the order of the lane, and in the same step as the refund of a refused transfer.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_connector::api::{self, CommitRequest};
use tidewater_host::{MessageError, Settled};
use tidewater_protocol::{LedgerId, Register, canonical};

use crate::AgentError;
use crate::outbox::Outbox;
use crate::records::Records;

/// By destination, the number after the last message whose outcome has been reported.
#[derive(Clone, Default)]
pub struct Outcomes(BTreeMap<LedgerId, u64>);

canonical!(struct Outcomes(_));

impl Outcomes {
    pub fn reported(&self, destination: LedgerId) -> u64 {
        self.0.get(&destination).copied().unwrap_or(0)
    }

    /// Adds the outcomes that one step's `events` prove to its `request`.
    pub async fn report(
        &mut self,
        events: &[Settled],
        register: &Register,
        outboxes: &[Outbox],
        records: &Records,
        request: &mut CommitRequest,
    ) -> Result<(), AgentError> {
        let (mut forged, mut page) = (BTreeSet::new(), None);
        for Settled { destination, sequences, head, refusal } in events {
            let start = sequences.start.0.max(self.reported(*destination));
            if start >= head.size || forged.contains(destination) {
                continue;
            }
            // Section 7, "Outcomes": the destination applied exactly this ledger's messages. After one
            // false root the step checks no more of that lane's, since each may cost a read.
            if outboxes[destination.index()].head_at(head.size, &mut page, records).await?
                != Some(*head)
            {
                forged.insert(*destination);
                continue;
            }
            self.0.insert(*destination, head.size);
            let destination = &register.ledgers()[destination.index()].name;
            let mut before = head.size;
            match refusal {
                None => {}
                // Only the destination knows what became of that message.
                Some(MessageError::AppliedEarlier) => before -= 1,
                Some(reason) => request.refused.push(api::Refused {
                    destination: destination.clone(),
                    sequence: before - 1,
                    reason: snake_case(&format!("{reason:?}")),
                    detail: reason.to_string(),
                }),
            }
            match request.settled.last_mut() {
                Some(last) if (&last.destination, last.before) == (destination, start) => {
                    last.before = before
                }
                _ => request.settled.push(api::Settled {
                    destination: destination.clone(),
                    start,
                    before,
                }),
            }
        }
        Ok(())
    }
}

fn snake_case(name: &str) -> String {
    let words = name.chars().flat_map(|it| [it.is_uppercase().then_some('_'), Some(it)]);
    String::from_iter(words.flatten().skip(1)).to_lowercase()
}
