//! The end of a block: its header (protocol.md, section 4), and whether it is a checkpoint.

use tidewater_protocol::{
    Digest, Encode, Frontier, Header, Height, LightClient, MessageBatch, Rules, TreeHead, Versioned,
};

use super::BlockExecution;
use crate::{BlockEvents, Event, trail};

/// The result of a block. The ledger must store it before it signs the header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockOutput<T> {
    /// The header to sign.
    pub header: Header,
    /// The events, in order. The header holds their Merkle root.
    pub events: BlockEvents<T>,
    /// One batch for each outbound lane that grew. At a checkpoint, the trail's batch is last.
    pub sent: Vec<MessageBatch>,
    /// By destination, the number of messages that it has confirmed. No later one may be pruned.
    pub acknowledged: Vec<u64>,
}

impl<T: Encode> BlockExecution<'_, T> {
    /// Makes the next request for a checkpoint succeed even if no lane has moved.
    pub fn mark_dirty(&mut self) {
        self.host.dirty = true;
    }

    /// Records that the ledger goes on by its operator's word that it signed nothing `after` that height,
    /// and makes the validators see that. Under rules 1 the event waits for the switch.
    pub fn record_operators_word(&mut self, after: Height) {
        self.host.relay_state.unrecorded_words.push(after);
        self.mark_dirty();
    }

    /// Ends the block. Its `digest` must cover its contents and its parent's digest.
    ///
    /// It is a checkpoint if it ends an epoch or begins an era, or if one is requested and there is
    /// something new to certify.
    pub fn finish(mut self, digest: Digest, checkpoint_requested: bool) -> BlockOutput<T> {
        let mut sent = self.close_outbox();
        let Self { host, time_ms, seed, mut events, unannounced, may_recover, .. } = self;
        let mut header = Header {
            time_ms,
            block: digest,
            epoch: host.relay_state.epoch(),
            committee: host.relay_state.committee().digest(),
            ..host.header.child()
        };
        let endorsed = host.relay_state.apply_transitions(&mut header, may_recover);
        // Rule 1.1: the header and the events have the form of the header's committee.
        header.set_rules(host.relay_state.committee().rules());
        // A recovery's register applies to the header that begins its era.
        host.grow(unannounced.is_some());
        // Rule 6.4: so do its revisions.
        host.relay_state.take_revisions(&endorsed, &mut events);
        host.sync_ring();
        let (parent, clients) = (&host.header, host.relay_state.light_clients());
        header.applied = clients.iter().map(LightClient::applied).collect();
        header.adopted = clients.iter().map(LightClient::era).collect();
        header.settled.resize(clients.len(), 0);
        header.outbound.resize(clients.len(), TreeHead::empty());
        for destination in sent.iter().map(|batch| batch.lane().destination.index()) {
            header.outbound[destination] = host.frontiers[destination].head();
        }
        let epoch = header.epoch.next();
        events.extend(header.next.map(|committee| Event::HandedOver { epoch, committee }));
        events.extend(host.relay_state.eras_learnt(&header));
        // In a recorded block the contracts take the sends, so the header must not say that they stop.
        if unannounced.is_none() {
            host.relay_state.note_leavers();
        }
        host.relay_state.commit_lane_states(&mut header, &mut events);
        if header.rules() >= Rules::TWO {
            let words = std::mem::take(&mut host.relay_state.unrecorded_words);
            events.extend(words.into_iter().map(|after| Event::Vouched { after }));
        }
        events.retain(|event| event.first_rules() <= header.rules());
        let events = BlockEvents::new(header.rules(), seed.unwrap_or_default(), events);
        commit_to_events(&mut header, &events);

        let has_moved = !sent.is_empty()
            || (&header.applied, &header.adopted) != (&parent.applied, &parent.adopted);
        // Evidence needs a checkpoint too: a later valid certificate identifies a dispute's offenders.
        // So does a lane's new state, since relayers read only checkpoints.
        let has_news = events
            .iter()
            .any(|event| matches!(event, Event::EvidenceRecorded { .. } | Event::LaneState { .. }));
        let dirty = host.dirty || has_moved || has_news;
        header.is_checkpoint =
            (checkpoint_requested && dirty) || header.next.is_some() || header.era != parent.era;
        // A checkpoint follows each handover, so that the new committee certifies the lanes too.
        host.dirty = (dirty && !header.is_checkpoint) || header.next.is_some();
        if header.is_checkpoint {
            sent.push(trail::extend(&mut host.frontiers, &mut header));
        }
        host.relay_state.index_outcomes(&mut header, parent);
        host.relay_state.log_outcomes(&events, parent);
        host.relay_state.record(&header);

        let confirmed = host.register().ledger_ids().map(|it| host.relay_state.confirmed(it));
        let mut acknowledged = Vec::from_iter(confirmed);
        // The trail is never delivered, so all of it counts as acknowledged.
        acknowledged[header.ledger.index()] = header.outbound[header.ledger.index()].size;
        host.header = header.clone();
        // A handover's register applies from the next block on.
        host.grow(unannounced.is_some());
        BlockOutput { header, events, sent, acknowledged }
    }
}

/// Sets the root of the `events` in `header`, and adds each to its lane log.
fn commit_to_events<T: Encode>(header: &mut Header, events: &BlockEvents<T>) {
    let mut tree = Frontier::new();
    for (event, leaf) in events.iter().zip(events.leaves()) {
        tree.append(leaf);
        if let Some(peer) = event.peer() {
            header.log_event(peer, &leaf);
        }
    }
    header.entries = tree.head();
}
