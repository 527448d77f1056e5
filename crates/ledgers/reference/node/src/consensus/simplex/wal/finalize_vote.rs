//! The log's record of this replica's newest finalize vote.
//!
//! That vote is cast only once its block is in the store, so the record shows whether a store is
//! older than the log. It is written by the sync that the vote waits for anyway.

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256;
use tidewater_protocol::{Decode, Digest, Encode};

use super::{ConsensusWal, Key};
use crate::consensus::simplex::signing_scheme::view_named_by;
use crate::view::View;

const KEY: Key = (Bytes::from_static(b"replica"), Bytes::from_static(b"newest-finalize-vote"));

impl ConsensusWal {
    /// The view and the block of the newest finalize vote that this replica may have sent.
    pub(crate) fn newest_finalize_vote(&self) -> Option<(View, Digest)> {
        Decode::from_bytes(Bytes::copy_from_slice(self.blobs.lock().contents.get(&KEY)?)).ok()
    }

    /// Records a vote that is about to be sent, if it is the newest finalize vote.
    pub(crate) fn on_own_vote(&self, vote: &Bytes) {
        if let Ok(Vote::<Scheme, sha256::Digest>::Finalize(vote)) = Vote::decode(vote.clone())
            && self.newest_finalize_vote().is_none_or(|(view, _)| view < view_named_by(&vote))
        {
            let record = (view_named_by(&vote), Digest(vote.proposal.payload.0));
            let mut blobs = self.blobs.lock();
            blobs.contents.insert(KEY, record.to_bytes().into());
            blobs.changed.insert(KEY);
        }
    }
}
