//! The sizes of gRPC messages and HTTP/2 frames, and parsers that find where each ends.

/// The largest gRPC message that a client may send. Give it to `max_decoding_message_size`.
pub const MAX_MESSAGE: usize = 16 << 20;
/// The largest gRPC message of any kind: a bulk reply, or a frame between replicas.
pub const MAX_FRAME: usize = 64 << 20;
/// The HTTP/2 flow-control window, which fills a gigabit link with a round trip of 250 ms.
pub(crate) const HTTP2_WINDOW: u32 = 32 << 20;
/// The largest HTTP/2 frame.
pub(crate) const HTTP2_FRAME: u32 = 256 << 10;
/// A gRPC message starts with a flag and a four-byte length.
pub(crate) const PREFIX: usize = 5;

/// The bytes before a client's first frame (RFC 9113, section 3.4).
pub(crate) const PREFACE: usize = 24;
/// The size of an HTTP/2 frame's header.
pub(crate) const FRAME_HEADER: usize = 9;
/// The type of a `DATA` frame.
pub(crate) const DATA: u8 = 0;

/// Finds the headers of HTTP/2 frames in a stream of bytes. The default reads what a server sends.
#[derive(Default)]
pub(crate) struct FrameHeaders {
    /// What has come of the next frame's header, once `to_skip` more bytes have passed.
    header: Vec<u8>,
    to_skip: usize,
}

impl FrameHeaders {
    /// Reads what a client sends.
    pub fn of_client() -> Self {
        Self { to_skip: PREFACE, ..Self::default() }
    }

    /// Consumes `bytes` up to the end of the next header, and returns that frame's type and length.
    pub fn next_in(&mut self, bytes: &mut &[u8]) -> Option<(u8, u32)> {
        let skipped = self.to_skip.min(bytes.len());
        self.to_skip -= skipped;
        let rest = &bytes[skipped..];
        let (header, rest) = rest.split_at(rest.len().min(FRAME_HEADER - self.header.len()));
        self.header.extend_from_slice(header);
        *bytes = rest;
        let [a, b, c, kind, _, _, _, _, _] = self.header[..] else { return None };
        let length = u32::from_be_bytes([0, a, b, c]);
        self.header.clear();
        self.to_skip = length as usize;
        Some((kind, length))
    }
}

/// Finds where gRPC messages end in a stream of bytes.
#[derive(Default)]
pub struct MessageBoundaries {
    /// Bytes of the current message so far, its prefix included.
    seen: usize,
    /// The length in the message's prefix, once that has been read.
    length: u32,
}

impl MessageBoundaries {
    /// The length that the current message's prefix announces, or less while that is incomplete.
    pub fn announced(&self) -> usize {
        self.length as usize
    }

    /// The total size of the messages that `chunk` completes.
    pub fn completed_by(&mut self, mut chunk: &[u8]) -> usize {
        let mut completed = 0;
        while let Some(&byte) = chunk.first() {
            let step = if self.seen < PREFIX {
                self.length = self.length << 8 | u32::from(byte);
                1
            } else {
                chunk.len().min(PREFIX + self.length as usize - self.seen)
            };
            self.seen += step;
            chunk = &chunk[step..];
            if self.seen == PREFIX + self.length as usize {
                completed += std::mem::take(self).seen;
            }
        }
        completed
    }
}

#[cfg(test)]
mod tests {
    use super::MessageBoundaries;

    #[test]
    fn a_message_is_released_only_when_whole_however_it_is_cut() {
        let stream = [&[0, 0, 0, 0, 3, 7, 7, 7][..], &[0; 5], &[0, 0, 0, 1, 0, 9]].concat();
        for size in 1..stream.len() {
            let mut ends = MessageBoundaries::default();
            assert_eq!(stream.chunks(size).map(|c| ends.completed_by(c)).sum::<usize>(), 13);
        }
    }
}
