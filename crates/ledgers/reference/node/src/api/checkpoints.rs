//! `Checkpoints`: what validators sign and relayers carry, sent the moment that it is sealed.
//! Validators get their frame first, since the messages are of no use before their votes.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_ledger_rpc::pb;
use tidewater_protocol::{Encode, Header, Height, LedgerId, Sequence, SignedHeader};
use tokio::sync::broadcast;
use tokio_stream::StreamExt;

use super::live::{SLACK, live};
use super::{Frames, RpcState};

/// A lane that gained more than this is a backlog, which relayers share out through `Claim`.
const EXCERPT_BYTES: usize = 512 << 10;
const EXCERPT_MESSAGES: u64 = 8192;
/// How far back the newest checkpoint is sought. A replica's own greeting makes a recent one.
const LOOK_BACK: usize = 4096;

pub struct Checkpoints {
    newest: Mutex<Option<pb::CheckpointUpdate>>,
    lean: broadcast::Sender<pb::CheckpointUpdate>,
    with_messages: broadcast::Sender<pb::CheckpointUpdate>,
}

impl Default for Checkpoints {
    fn default() -> Self {
        let channel = || broadcast::Sender::new(SLACK);
        Self { newest: Mutex::default(), lean: channel(), with_messages: channel() }
    }
}

impl Checkpoints {
    pub fn subscribe(&self, with_messages: bool) -> Frames<pb::CheckpointUpdate> {
        let later = if with_messages { &self.with_messages } else { &self.lean }.subscribe();
        let newest = self.newest.lock().clone();
        Box::pin(live(newest, later, |frame| frame.height).map(Ok))
    }
}

impl RpcState {
    pub(super) async fn publish_checkpoints(self: Arc<Self>) {
        let (mut seen, mut previous) = (Height(0), None);
        let mut tips = self.tips().await;
        while let Some(sealed) = tips.next().await {
            let missed = std::mem::replace(&mut seen, sealed.block.height).0 + 1..seen.0;
            let is_checkpoint = sealed.finality.header().is_checkpoint;
            if !is_checkpoint && missed.is_empty() {
                continue;
            }
            let published = self.aside(move |parts| {
                let finality = is_checkpoint.then(|| sealed.finality.proof().clone());
                let Some(finality) = finality.or_else(|| parts.last_checkpoint(missed)) else {
                    return previous;
                };
                parts.publish_checkpoint(&finality, previous.as_ref());
                Some(finality.header)
            });
            previous = published.await.ok().flatten();
        }
    }

    fn last_checkpoint(&self, heights: std::ops::Range<u64>) -> Option<SignedHeader> {
        let read = |height| self.stored(|store| store.finality(Height(height))).ok()?.here();
        heights.rev().take(LOOK_BACK).map_while(read).find(|finality| finality.header.is_checkpoint)
    }

    fn publish_checkpoint(&self, finality: &SignedHeader, previous: Option<&Header>) {
        let header = &finality.header;
        let mut frame = pb::CheckpointUpdate {
            era: header.era.0,
            height: header.height.0,
            finality: finality.to_bytes(),
            ..Default::default()
        };
        let sizes =
            previous.iter().flat_map(|previous| previous.outbound.iter().zip(&header.outbound));
        let lanes = Vec::from_iter(
            (0..).zip(sizes).map(|(to, (old, new))| (LedgerId(to), old.size, new.size)),
        );
        if let Some(growth) =
            lanes.iter().map(|&(to, old, new)| self.growth(to, old, new)).collect()
        {
            (frame.previous, frame.consistency_proofs) =
                (previous.map(|previous| previous.height.0), growth);
        }
        let Checkpoints { newest, lean, with_messages } = &self.checkpoints;
        *newest.lock() = Some(frame.clone());
        _ = lean.send(frame.clone());
        if with_messages.receiver_count() > 0 {
            frame.batches =
                lanes.iter().filter_map(|&(to, old, new)| self.gain(to, old, new)).collect();
            _ = with_messages.send(frame);
        }
    }

    fn growth(&self, destination: LedgerId, old: u64, new: u64) -> Option<Bytes> {
        let read = || self.stored(|store| store.consistency(destination, old, new)).ok()?.here();
        if old == new { Some(Default::default()) } else { read() }.map(|proof| proof.to_bytes())
    }

    fn gain(&self, destination: LedgerId, old: u64, new: u64) -> Option<Bytes> {
        let range = (1..=EXCERPT_MESSAGES)
            .contains(&(new - old))
            .then_some(Sequence(old)..Sequence(new))?;
        let excerpt = self
            .stored(|store| store.excerpt(destination, range, new, EXCERPT_BYTES))
            .ok()?
            .here()?;
        (excerpt.messages.end() == Sequence(new)).then(|| excerpt.to_bytes())
    }
}
