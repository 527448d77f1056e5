//! The classification of an inbound message by what an earlier history did with it. It comes before
//! the message has any effect.

use tidewater_protocol::{LedgerId, LightClient, Sequence};

use super::{LostOutcome, Restores};
use crate::{Body, Content};

/// What an inbound message is to this ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// Nothing is known to have decided it.
    Fresh,
    /// It was applied before an adoption reopened its number (protocol.md, section 7, "Adoption").
    Reopened,
    /// This ledger's lost history decided it, and its source has that outcome.
    Decided(LostOutcome),
    /// It refuses the lost message with the number `of`. If that `is_listed` in the reconciliation, its
    /// sender was not debited again.
    RefusalOfLost { of: Sequence, is_listed: bool },
}

impl Arrival {
    /// Classifies message `sequence` of the lane that `client` follows. Its `bytes` are read only after
    /// a restore or an adoption.
    #[inline]
    pub fn of(sequence: Sequence, bytes: &[u8], client: &LightClient, restores: &Restores) -> Self {
        let source = client.lane().source;
        if client.was_applied(sequence, bytes) {
            Self::Reopened
        } else if restores.has_records(source) {
            Self::after_restore(source, sequence, bytes, restores)
        } else {
            Self::Fresh
        }
    }

    #[cold]
    fn after_restore(
        source: LedgerId,
        sequence: Sequence,
        bytes: &[u8],
        restores: &Restores,
    ) -> Self {
        match Body::parse(bytes).map(|it| it.content) {
            Some(Content::Refusal { of, .. }) => (restores
                .answers_lost_message(source, sequence, of))
            .map_or(Self::Fresh, |is_listed| Self::RefusalOfLost { of, is_listed }),
            // An answer is never refused, so its source has no outcome that must stay true.
            Some(content) if content.is_answer() => Self::Fresh,
            _ => restores.lost_outcome(source, sequence).map_or(Self::Fresh, Self::Decided),
        }
    }
}
