//! The moves of a cursor that a ledger's contracts have made, although its light client would not.
//!
//! The contracts learn of a freeze a little later than the host, and follow each handover a little
//! earlier or later. A certificate that they accept meanwhile acknowledges and settles nothing.

use tidewater_protocol::{AssetId, Certificate, LedgerId, ProvenDelivery, Sequence, TreeHead};

use super::RelayState;
use crate::{Event, Verifier};

impl RelayState {
    /// The assets whose ids the pending recovery gives to others, if that is due at `time_ms`.
    pub fn assets_to_replace(&self, time_ms: u64) -> Vec<AssetId> {
        let genesis = self.genesis();
        let Some(recovery) = self.epochs.due_recovery(time_ms, genesis) else { return Vec::new() };
        genesis.register.replaced_assets(&genesis.at(&recovery.committee).register).collect()
    }

    /// Moves the cursor to `end`, within a delivery that extends the applied messages.
    pub(crate) fn advance_unchecked(&mut self, end: Sequence, proven: &ProvenDelivery) {
        let client = &mut self.clients[proven.messages().lane().source.index()];
        let start = client.cursor();
        client.move_cursor_to(proven.head_at(end).expect("the end is within the delivery"));
        self.keep_leaves(proven, start..end);
    }

    /// Moves the cursor of the lane from `source` back to `from`, in the same era.
    pub(crate) fn resume_unchecked<T>(
        &mut self,
        source: LedgerId,
        from: TreeHead,
    ) -> Option<Event<T>> {
        let era = self.light_client(source)?.era();
        self.clients[source.index()].move_cursor_to(from);
        self.on_resumed(source, false);
        self.reset_refusals(source, true);
        Some(Event::Adopted { source, era, from })
    }

    /// Whether a certificate that the contracts have accepted is known to be false. One that is not is
    /// kept for monitors, if its committee is known.
    pub(crate) fn refutes(
        &mut self,
        certificate: &Certificate,
        verifier: &mut impl Verifier,
    ) -> bool {
        let (checkpoint, source) = (&certificate.checkpoint, certificate.checkpoint.source);
        let Some(client) = self.light_client(source) else { return false };
        // protocol.md, section 6: an epoch has one committee, and one handover, which is its last height.
        let followed = self.followed_committee(source, checkpoint.era, checkpoint.epoch);
        let last = client.chain().ending(checkpoint.era, checkpoint.epoch);
        let is_off_chain = followed.as_ref().is_some_and(|it| it.digest() != checkpoint.committee)
            || last.is_some_and(|last| {
                let is_at_end = checkpoint.next.is_some() || checkpoint.height >= last.height();
                is_at_end && last.certificate.checkpoint != *checkpoint
            });
        let Some(committee) =
            followed.or_else(|| self.find_committee(source, checkpoint.committee))
        else {
            return is_off_chain;
        };
        // Section 5: a quorum signed it. Unlike the contracts, this checks the proofs of possession.
        if verifier.verify_certificate(certificate, &committee).is_err() {
            return true;
        }
        self.clients[source.index()].remember(certificate);
        is_off_chain
    }
}
