//! Reads the steps of a segment, and passes over those that are damaged. No I/O.
//!
//! After a bad frame it searches for the next intact one, whose result has its step's number. A user's
//! payload can look like a frame, and a torn write can lay it bare. So a frame that was searched for counts
//! only if the bad frame names it, or the steps from it on fill the file, or a later segment has its number.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use tidewater_connector::api::StepResult;
use tidewater_protocol::{Decode, Digest, Reader};

use super::segment::{Entry, FRAME_HEAD_BYTES, unframe};
use crate::sends::Takes;
use crate::state::StepInput;

/// A search gives up after so many false frames, each of which costs a checksum.
const MAX_FALSE_FRAMES: usize = 64;
/// The protobuf key of `StepResult.step`, with which each result begins.
const STEP_KEY: u8 = 0x08;

/// An intact frame.
pub struct Frame {
    pub step: u64,
    /// The digest of its step's header.
    pub digest: Digest,
    body: Bytes,
}

/// The intact frames of a segment, in ascending order.
pub struct Frames {
    rest: Bytes,
    /// The number of the step at the start of `rest`, if that is intact.
    next: u64,
    /// The step after the segment's last, if a later segment has said so.
    end: Option<u64>,
    parent: Option<Digest>,
    has_skipped: bool,
}

/// The start of a frame's body: its digest, a flag, its result, and its parent's digest.
type Start = (Digest, bool, Bytes, Digest);

/// Takes an intact frame from the start of `bytes`.
fn take(bytes: &mut Bytes) -> Option<(Start, Bytes)> {
    let body = unframe(bytes)?;
    Some((Reader::new(body.clone()).read().ok()?, body))
}

/// Whether a frame may begin here. It computes no checksum.
fn looks_like_a_frame(bytes: &Bytes, at: usize) -> bool {
    let length = bytes[at..].first_chunk().map_or(0, |it| u32::from_be_bytes(*it) as usize);
    let body = at + FRAME_HEAD_BYTES..at + FRAME_HEAD_BYTES + length;
    body.end <= bytes.len()
        && (Reader::new(bytes.slice(body)).read::<Start>())
            .is_ok_and(|(_, _, result, _)| result.first() == Some(&STEP_KEY))
}

impl Frames {
    /// The frames in `after_head`, of which the first is step `first`.
    pub fn new(after_head: Bytes, first: u64, end: Option<u64>) -> Self {
        Self { rest: after_head, next: first, end, parent: None, has_skipped: false }
    }

    /// Whether every byte has been read as part of an intact frame.
    pub fn is_whole(&self) -> bool {
        self.rest.is_empty() && !self.has_skipped
    }

    /// Finds the first intact frame after the bad one at the start of `rest`: its offset, and its step.
    fn search(&self) -> Option<(usize, u64)> {
        let rest = &self.rest;
        let bad_end = u32::from_be_bytes(*rest.first_chunk()?) as usize + FRAME_HEAD_BYTES;
        let bad_digest = rest.get(FRAME_HEAD_BYTES..).and_then(|it| it.first_chunk());
        let confirm = |at: usize| {
            let mut after = rest.slice(at..);
            let ((_, _, result, parent), _) = take(&mut after)?;
            let step = StepResult::decode(result).ok().filter(|it| it.step >= self.next)?.step;
            let is_named = at == bad_end || bad_digest == Some(&parent.0);
            let mut fills_the_file = || {
                while unframe(&mut after).is_some() {}
                after.is_empty()
            };
            let is_true = self.end.map_or_else(|| is_named || fills_the_file(), |end| step < end);
            is_true.then_some((at, step))
        };
        let candidates = (1..rest.len()).filter(|at| looks_like_a_frame(rest, *at));
        candidates.take(MAX_FALSE_FRAMES).find_map(confirm)
    }

    /// Decodes the steps.
    pub fn entries(self) -> impl Iterator<Item = Entry> {
        let (mut destinations, mut next, mut may_be_stale) = (Vec::new(), self.next, false);
        self.filter_map(move |Frame { step, body, .. }| {
            let (digest, has_same_lanes, result, mut input) =
                <(Digest, bool, Bytes, StepInput)>::from_bytes(body).ok()?;
            may_be_stale |= std::mem::replace(&mut next, step + 1) != step;
            let takes = &mut input.takes;
            if has_same_lanes {
                takes.destinations.clone_from(&destinations);
                if may_be_stale {
                    widen(takes, &StepResult::decode(result.clone()).ok()?);
                }
            } else if !takes.destinations.is_empty() {
                (destinations, may_be_stale) = (takes.destinations.clone(), false);
            }
            Some(Entry { step, digest, input, result })
        })
    }
}

/// Makes `takes` allow the sends that its step took, since the frame that named its lanes may be lost. No
/// header depends on the other lanes.
fn widen(takes: &mut Takes, result: &StepResult) {
    let mut taken = BTreeMap::<&String, (usize, usize)>::new();
    for send in &result.sends {
        let (count, bytes) = taken.entry(&send.destination).or_default();
        (*count, *bytes) = (*count + 1, *bytes + send.data.len());
    }
    for (name, (count, bytes)) in taken {
        let by_bytes = bytes / (takes.max_bytes as usize).max(1) + 1;
        let shares = by_bytes.max(count.div_ceil((takes.max_sends as usize).max(1)));
        let listed = takes.destinations.iter().filter(|it| *it == name).count();
        takes.destinations.extend((listed..shares).map(|_| name.clone()));
    }
}

impl Iterator for Frames {
    type Item = Frame;

    fn next(&mut self) -> Option<Frame> {
        let mut rest = self.rest.clone();
        let follows = |((.., parent), _): &(Start, _)| self.parent.is_none_or(|it| it == *parent);
        let (step, ((digest, ..), body)) = match take(&mut rest).filter(follows) {
            Some(frame) => (self.next, frame),
            None => {
                let (at, step) = self.search()?;
                (rest, self.has_skipped) = (self.rest.slice(at..), true);
                (step, take(&mut rest)?)
            }
        };
        (self.rest, self.next, self.parent) = (rest, step.checked_add(1)?, Some(digest));
        self.end.is_none_or(|end| step < end).then_some(Frame { step, digest, body })
    }
}
