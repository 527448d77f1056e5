//! The outcomes that the application is told (protocol.md, section 7, "Outcomes").
//!
//! The host gives each outcome under the root that the destination reported. It counts only if that
//! root is a prefix of this ledger's own lane, which is checked here. Each outcome is reported once:
//! a refusal in the same step as its refund, and deliveries in the order of the lane, in bounded ranges.
//! A send ends as unknown as soon as the host can no longer settle it as delivered, as after a forged
//! refusal or a recovery. If its destination then refuses it, or one that was delivered, that is a correction.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_connector::api::{self, CommitRequest};
use tidewater_host::{Host, MessageError, Settled};
use tidewater_protocol::{LedgerId, Register, Sequence, canonical};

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

    /// Whether any send without an outcome can no longer be settled as delivered.
    pub fn has_hidden(&self, host: &Host) -> bool {
        host.register().ledger_ids().any(|it| self.reported(it) < host.relay_state().withheld(it))
    }

    /// Adds those sends to a step's `request` as unknown. Returns the events of their lanes' settling
    /// certificates, which [`Self::report`] has passed over if they followed a false root in one step.
    pub fn end_hidden(&mut self, host: &Host, request: &mut CommitRequest) -> Vec<Settled> {
        let (relay, mut passed_over) = (host.relay_state(), Vec::new());
        for (destination, entry) in host.register().ledger_ids().zip(host.register().ledgers()) {
            let (start, before) = (self.reported(destination), relay.withheld(destination));
            if start >= before {
                continue;
            }
            self.0.insert(destination, before);
            request.unknown.push(api::Settled { destination: entry.name.clone(), start, before });
            let certificate = relay.settling_certificate(destination);
            let head = certificate.and_then(|it| it.checkpoint.applied(host.config().ledger));
            passed_over.extend(head.filter(|it| it.size > before).map(|head| Settled {
                destination,
                sequences: Sequence(before)..Sequence(head.size),
                head,
                refusal: None,
            }));
        }
        passed_over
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
            let reported = self.reported(*destination);
            let start = sequences.start.0.max(reported);
            let reason = refusal.filter(|it| *it != MessageError::AppliedEarlier);
            if (start >= head.size && reason.is_none()) || forged.contains(destination) {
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
            self.0.insert(*destination, reported.max(head.size));
            let destination = &register.ledgers()[destination.index()].name;
            let refused = reason.map(|reason| api::Refused {
                destination: destination.clone(),
                sequence: head.size - 1,
                reason: snake_case(&format!("{reason:?}")),
                detail: reason.to_string(),
            });
            if start >= head.size {
                request.corrections.extend(refused);
                continue;
            }
            request.refused.extend(refused);
            // Only the destination knows what became of a message that it had applied earlier.
            let before = head.size - u64::from(*refusal == Some(MessageError::AppliedEarlier));
            for (start, before) in [(reported, start), (before, head.size)] {
                let hidden = || api::Settled { destination: destination.clone(), start, before };
                request.unknown.extend((start < before).then(hidden));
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

/// The ranges of delivered sends that did not fit into their step: a destination, a start and an end.
#[derive(Clone, Default)]
pub struct Unreported(VecDeque<(String, u64, u64)>);

impl Unreported {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Queues a step's `settled` ranges, and replaces them with the first `max_sends` of each lane.
    pub fn limit(&mut self, settled: &mut Vec<api::Settled>, max_sends: u64) {
        for api::Settled { destination, start, before } in std::mem::take(settled) {
            match self.0.iter_mut().rfind(|it| it.0 == destination) {
                Some((_, _, end)) if *end == start => *end = before,
                _ => self.0.push_back((destination, start, before)),
            }
        }
        let mut rooms = BTreeMap::new();
        self.0.retain_mut(|(destination, start, end)| {
            let room = rooms.entry(destination.clone()).or_insert(max_sends);
            let before = (*end).min(start.saturating_add(*room));
            if before > *start {
                settled.push(api::Settled {
                    destination: destination.clone(),
                    start: *start,
                    before,
                });
                (*room, *start) = (*room - (before - *start), before);
            }
            start < end
        });
    }
}

canonical!(struct Unreported(_));

fn snake_case(name: &str) -> String {
    let words = name.chars().flat_map(|it| [it.is_uppercase().then_some('_'), Some(it)]);
    String::from_iter(words.flatten().skip(1)).to_lowercase()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_protocol::testing::{Testnet, replica_key};
    use tidewater_protocol::{
        Decode, Digest, Encode, Frontier, Lane, MemoryTree, MessageBatchBuilder, Sequence,
    };

    use super::*;

    #[test]
    fn each_lane_reports_a_bounded_part_of_its_deliveries_and_a_snapshot_keeps_the_rest() {
        let range = |(to, start, before): (&str, _, _)| api::Settled {
            destination: to.into(),
            start,
            before,
        };
        let mut unreported = Unreported::default();
        for (new, expected) in [
            (vec![("a", 0, 25), ("b", 0, 3)], vec![("a", 0, 10), ("b", 0, 3)]),
            (vec![("a", 25, 26), ("a", 27, 35)], vec![("a", 10, 20)]),
            (vec![], vec![("a", 20, 26), ("a", 27, 31)]),
            (vec![], vec![("a", 31, 35)]),
        ] {
            let mut settled = Vec::from_iter(new.into_iter().map(range));
            unreported.limit(&mut settled, 10);
            assert_eq!(settled, Vec::from_iter(expected.into_iter().map(range)));
            unreported = Unreported::from_bytes(unreported.to_bytes()).unwrap();
        }
        assert!(unreported.is_empty());
    }

    #[tokio::test]
    async fn a_false_root_or_an_earlier_application_ends_a_send_as_unknown_and_a_late_refusal_corrects()
     {
        let (source, destination) = (LedgerId(0), LedgerId(1));
        let (lane, register) = (Lane { source, destination }, Testnet::new(4, 2).genesis.register);
        let connector = Arc::new(api::socket::connect("unused"));
        let records = Records::new(connector, &replica_key(source, 0), Digest::default());
        let mut batch = MessageBatchBuilder::new(lane, Sequence(0));
        (0..10).for_each(|byte| _ = batch.push(&[byte]));
        let (batch, mut outboxes) = (batch.finish(), vec![Outbox::new(lane, Frontier::new()); 2]);
        outboxes[1].append(&batch, &records);
        let tree = MemoryTree::from_iter(batch.leaf_hashes());
        let event = |start, end, refusal| {
            let (sequences, head) = (Sequence(start)..Sequence(end), tree.head_at(end).unwrap());
            Settled { destination, sequences, head, refusal }
        };
        let mut forged = event(3, 5, Some(MessageError::Expired));
        forged.head.root = Digest::of(b"another lane");

        let (mut outcomes, mut request) = (Outcomes::default(), CommitRequest::default());
        for events in [
            [event(0, 2, None), event(0, 3, Some(MessageError::OverCap))],
            [event(1, 2, Some(MessageError::Declined)), forged],
            [event(5, 7, Some(MessageError::AppliedEarlier)), event(7, 10, None)],
        ] {
            outcomes.report(&events, &register, &outboxes, &records, &mut request).await.unwrap();
        }
        assert!(request.settled.iter().map(|it| it.start..it.before).eq([0..3, 5..6, 7..10]));
        assert!(request.refused.iter().map(|it| (it.sequence, &*it.reason)).eq([(2, "over_cap")]));
        assert!(request.unknown.iter().map(|it| it.start..it.before).eq([3..5, 6..7]));
        assert!(
            request.corrections.iter().map(|it| (it.sequence, &*it.reason)).eq([(1, "declined")])
        );
    }
}
