//! Encodings with gaps, for scatter-gather output. The messages of a large delivery stay in their
//! buffer, and whoever writes or sends the encoding puts them in their place.

use alloc::vec::Vec;

use crate::submission::ENVELOPE;
use crate::{BatchWithProof, Bytes, Delivery, Encode, Rules, Submission};

/// Fewer bytes of messages are cheaper to copy than to write separately.
const MIN_GAP_BYTES: usize = 128 << 10;

/// Bytes that were left out of an encoding.
#[derive(Clone, Debug)]
pub struct Gap {
    /// The index of the byte before which they belong.
    pub position: usize,
    /// The bytes.
    pub bytes: Bytes,
}

impl Submission {
    /// Appends what `encode` appends for this submission, apart from a large delivery's messages.
    ///
    /// `encode` must be [`Encode::encode`] or [`VoteTableWriter::write`](crate::VoteTableWriter::write),
    /// which both end a delivery with its batch.
    #[must_use]
    pub fn encode_with_gap(
        &self,
        out: &mut Vec<u8>,
        encode: impl FnOnce(&Self, &mut Vec<u8>),
    ) -> Option<Gap> {
        let (certificate, BatchWithProof { messages, proof }) = match self {
            Self::Delivery(it) if it.batch.messages.packed().len() >= MIN_GAP_BYTES => {
                (it.certificate.clone(), &it.batch)
            }
            _ => {
                encode(self, out);
                return None;
            }
        };
        let (start, none) = (out.len(), messages.split_at(messages.first()).0);
        let batch = BatchWithProof { messages: none, proof: proof.clone() };
        encode(&Self::Delivery(Delivery { certificate, batch }), out);
        // Two lengths count the messages: their own, and that of any envelope.
        let (position, bytes) = (out.len() - proof.to_bytes().len(), messages.packed().clone());
        add_to_length(&mut out[position - size_of::<u32>()..], bytes.len());
        if out[start] == ENVELOPE {
            add_to_length(&mut out[start + 1 + size_of::<Rules>()..], bytes.len());
        }
        Some(Gap { position, bytes })
    }
}

/// Adds `more` to the length with which `bytes` begin.
fn add_to_length(bytes: &mut [u8], more: usize) {
    let length = bytes.first_chunk_mut().expect("the length has just been encoded");
    let more = u32::try_from(more).expect("no submission of ours has 4 GiB");
    *length = (u32::from_be_bytes(*length) + more).to_be_bytes();
}
