//! Decides which of the consensus engine's messages must wait for the write-ahead log's sync.

use bytes::Bytes;

use crate::consensus::simplex::signing_scheme::VoteKind;
use crate::p2p::message::Channel;
use crate::view::View;

/// The classification of a message that the engine is about to send.
#[derive(Clone, Copy, Debug)]
pub enum Outgoing {
    /// A vote.
    Vote(VoteKind),
    /// A message on the vote channel that does not decode. It must be treated as any possible vote.
    UnknownVote,
    /// A certificate, a request or an answer.
    NoVote,
}

impl Outgoing {
    pub fn of(channel: Channel, message: &Bytes) -> Self {
        match channel {
            Channel::Votes => {
                VoteKind::claimed_by(message.clone()).map_or(Self::UnknownVote, Self::Vote)
            }
            Channel::Certificates | Channel::Repairs => Self::NoVote,
        }
    }

    /// Whether the log must be synced before the message is sent. After a restart, the replica
    /// casts no notarize vote up to view `abstains_through`, so those votes need no record.
    pub fn needs_sync(self, abstains_through: Option<View>) -> bool {
        match self {
            Self::Vote(VoteKind::Notarize(view)) => Some(view) > abstains_through,
            Self::Vote(VoteKind::EndView(_)) | Self::UnknownVote => true,
            Self::NoVote => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_on_the_vote_channel_that_does_not_decode_waits_for_the_sync() {
        let unknown = Bytes::from_static(b"a vote of a kind that a newer engine has");
        assert!(Outgoing::of(Channel::Votes, &unknown).needs_sync(Some(View::MAX)));
        assert!(!Outgoing::of(Channel::Repairs, &unknown).needs_sync(None));
    }
}
