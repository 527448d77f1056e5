//! Charges a connection for the HTTP/2 frames that wait in `h2` until their call reads them.
//!
//! Such a frame holds more than its bytes: an entry in a slab that never shrinks, and the whole read
//! buffer of which it is a slice. So the frame headers are followed on the socket. Padding, and the
//! frames of a call that ended before it read them, stay charged. At worst an old connection is
//! evicted once for that.

use std::sync::Arc;

use parking_lot::Mutex;

use super::connection_limiter::{ConnectionPermit, Flow};
use crate::framing::{DATA, FRAME_HEADER, FrameHeaders, HTTP2_FRAME};

/// About the size of a frame's entry in the slab.
const ENTRY_BYTES: usize = 256;

/// The unread `DATA` frames of one connection.
pub struct UnreadFrames {
    pub permit: Arc<ConnectionPermit>,
    /// Whether a frame is charged for the read buffer that it may keep. That is an upper bound, by
    /// which a listed key's honest backlog could be evicted.
    pub charges_buffers: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    headers: FrameHeaders,
    frames: usize,
    most_frames: usize,
    bytes: usize,
    /// The bytes of all frames since the last moment at which none was unread.
    bytes_since: usize,
    /// The longest frame of any kind, which the read buffer has grown to hold.
    longest: usize,
    charged: usize,
}

impl UnreadFrames {
    pub fn new(permit: Arc<ConnectionPermit>, charges_buffers: bool) -> Arc<Self> {
        let state = Mutex::new(State { headers: FrameHeaders::of_client(), ..State::default() });
        Arc::new(Self { permit, charges_buffers, state })
    }

    /// Takes the next bytes from the socket.
    pub fn on_received(&self, mut bytes: &[u8]) {
        let state = &mut *self.state.lock();
        while let Some((kind, length)) = state.headers.next_in(&mut bytes) {
            state.on_frame(kind, length);
        }
        self.settle(state);
    }

    /// Records that a call has read a frame with so many bytes of data.
    pub fn on_read(&self, bytes: usize) {
        let state = &mut *self.state.lock();
        // Empty frames are not counted, and `h2` limits them.
        state.frames = state.frames.saturating_sub(usize::from(bytes > 0));
        state.bytes = state.bytes.saturating_sub(bytes);
        self.settle(state);
    }

    fn settle(&self, state: &mut State) {
        if state.frames == 0 {
            state.bytes_since = 0;
        }
        let buffers = state.bytes_since.min(state.frames.saturating_mul(state.longest));
        let data = if self.charges_buffers { state.bytes.max(buffers) } else { state.bytes };
        let held = data.max(state.longest) + state.most_frames * ENTRY_BYTES;
        let before = std::mem::replace(&mut state.charged, held);
        if held > before {
            self.permit.charge(Flow::In, held - before);
        } else if held < before {
            self.permit.release(Flow::In, before - held);
        }
    }
}

impl State {
    fn on_frame(&mut self, kind: u8, length: u32) {
        // A longer frame ends the connection unread.
        let length = length.min(HTTP2_FRAME) as usize;
        // Even among short frames, the read buffer has 8 KiB.
        self.longest = self.longest.max(length).max(8 << 10);
        self.bytes_since += FRAME_HEADER + length;
        if kind == DATA && length > 0 {
            (self.frames, self.bytes) = (self.frames + 1, self.bytes + length);
            self.most_frames = self.most_frames.max(self.frames);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::connection_limiter::{ConnectionLimiter, PeerClass};
    use super::*;
    use crate::{Allowance, Limits, framing::PREFACE};

    /// Whether a connection of the public, which may hold 1 MiB, is evicted for so many rounds of
    /// these `DATA` frames. Each has its length, and whether its call reads it.
    fn is_evicted(rounds: usize, round: &[(usize, bool)]) -> bool {
        is_evicted_as(false, rounds, round)
    }

    fn is_evicted_as(is_listed: bool, rounds: usize, round: &[(usize, bool)]) -> bool {
        let public = Allowance { connections: 8, bytes: 1 << 20 };
        let limiter = ConnectionLimiter::new(Limits { public, ..Limits::default() });
        let frames =
            UnreadFrames::new(limiter.admit([127, 0, 0, 1].into(), PeerClass::Public), !is_listed);
        frames.on_received(&[1; PREFACE]);
        for &(length, is_read) in round.iter().cycle().take(rounds * round.len()) {
            let header = [&(length as u32).to_be_bytes()[1..], &[DATA, 0, 0, 0, 0, 1]].concat();
            header.chunks(4).chain([&vec![1; length][..]]).for_each(|it| frames.on_received(it));
            if is_read {
                frames.on_read(length);
            }
        }
        frames.permit.is_evicted()
    }

    #[test]
    #[should_panic(expected = "2 MB are pinned")] // Known issue known-19
    fn a_listed_key_is_charged_for_the_buffers_that_it_pins() {
        assert!(is_evicted_as(true, 20, &[(1, false), (100_000, true)]), "2 MB are pinned");
    }

    #[test]
    fn an_unread_frame_is_charged_for_its_entry_and_its_buffer_and_a_read_one_for_nothing() {
        assert!(!is_evicted(5000, &[(1, true), (100_000, true)]));
        assert!(!is_evicted(1000, &[(1, false)]) && is_evicted(5000, &[(1, false)]));
        assert!(is_evicted(20, &[(1, false), (100_000, true)]));
    }
}
