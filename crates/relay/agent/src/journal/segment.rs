//! The bytes of a journal's segment: `magic ‖ frame of the head ‖ one frame for each step`. No I/O.
//!
//! A frame is `u32 length ‖ checksum ‖ body`, and the checksum is half of a tagged SHA-256.
//! [`super::frames`] reads the steps.

use bytes::Bytes;
use tidewater_protocol::{Digest, Encode, Reader, canonical};

use crate::state::StepInput;

const MAGIC: &[u8] = b"tidewater journal\n";
const VERSION: u32 = 1;
/// No segment's magic and head are longer.
pub const MAX_HEAD_BYTES: u64 = 256;

type Checksum = [u8; 16];
/// The bytes of a frame before its body.
pub const FRAME_HEAD_BYTES: usize = size_of::<u32>() + size_of::<Checksum>();

/// A step that has been committed and executed.
#[derive(Clone, Debug)]
pub struct Entry {
    pub step: u64,
    /// The digest of its header.
    pub digest: Digest,
    pub input: StepInput,
    /// Its encoded `StepResult`, with the keys of its sends.
    pub result: Bytes,
}

/// The first frame of a segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    /// The digest of the ledger's genesis.
    pub ledger: Digest,
    /// The number of the first step.
    pub first: u64,
    /// That step's time.
    pub time_ms: u64,
    /// The number of the segment before, and the step after its last, so that it need not be read.
    pub previous: Option<(u64, u64)>,
}

canonical!(struct Head { ledger, first, time_ms, previous });

/// A segment has a version that this release does not know.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it has version {0}, and this release reads version {VERSION}")]
pub struct UnknownVersion(pub u32);

impl Head {
    /// The bytes with which the segment begins.
    pub fn to_start(&self) -> Vec<u8> {
        [MAGIC, &frame(&(VERSION, self))].concat()
    }

    /// Takes the head from the start of `bytes`. There is none if it is torn or damaged.
    pub fn take(bytes: &mut Bytes) -> Result<Option<Self>, UnknownVersion> {
        if !bytes.starts_with(MAGIC) {
            return Ok(None);
        }
        *bytes = bytes.slice(MAGIC.len()..);
        let Some(mut body) = unframe(bytes).map(Reader::new) else { return Ok(None) };
        match body.read() {
            Ok(VERSION) => Ok(body.read().ok()),
            Ok(other) => Err(UnknownVersion(other)),
            Err(_) => Ok(None),
        }
    }
}

/// Encodes the steps of one segment. The names of the lanes would be most of an idle step, so a step
/// that takes from the same lanes as the last one that took from any leaves them out.
#[derive(Default)]
pub struct Encoder {
    destinations: Vec<String>,
}

impl Encoder {
    pub fn frame(&mut self, Entry { digest, input, result, .. }: &Entry) -> Vec<u8> {
        let mut input = input.clone();
        let names = &mut input.takes.destinations;
        let has_same_lanes = !names.is_empty() && *names == self.destinations;
        if has_same_lanes {
            names.clear();
        } else if !names.is_empty() {
            self.destinations.clone_from(names);
        }
        frame(&(digest, has_same_lanes, result, input))
    }
}

fn checksum(body: &[u8]) -> Checksum {
    let digest = Digest::tagged("tidewater/agent-journal/1", body);
    std::array::from_fn(|index| digest.0[index])
}

fn frame(value: &impl Encode) -> Vec<u8> {
    let body = value.to_bytes();
    let length = u32::try_from(body.len()).expect("a step is shorter than 4 GiB");
    [&length.to_be_bytes()[..], &checksum(&body), &body].concat()
}

/// Takes an intact frame from the start of `bytes`, and returns its body.
pub(super) fn unframe(bytes: &mut Bytes) -> Option<Bytes> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (stored, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    if checksum(body) != *stored {
        return None;
    }
    let (body, rest) = (bytes.slice_ref(body), bytes.slice_ref(rest));
    *bytes = rest;
    Some(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_version_is_an_error_and_a_damaged_one_is_not() {
        let head = Head { ledger: Digest::default(), first: 1, time_ms: 2, previous: Some((3, 4)) };
        let later = [MAGIC, &frame(&(VERSION + 1, &head))].concat();
        assert_eq!(Head::take(&mut later.into()), Err(UnknownVersion(VERSION + 1)));
        let start = head.to_start();
        assert!(start.len() as u64 <= MAX_HEAD_BYTES);
        for index in 0..start.len() {
            let mut damaged = start.clone();
            damaged[index] ^= 2;
            assert_eq!(Head::take(&mut damaged.into()), Ok(None));
        }
        assert_eq!(Head::take(&mut start.into()), Ok(Some(head)));
    }
}
