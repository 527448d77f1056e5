//! A source's answer about one of its messages, from its own history alone (protocol.md, section 7,
//! "Outcomes").
//!
//! The host records each outcome under the root that the destination reported. Here that root is
//! compared with the source's own tree, so a message that a forgery or a restored backup displaced
//! has no outcome.

use tidewater_connector::LedgerError;
use tidewater_host::{Event, SourceReceipt, settlement_position};
use tidewater_protocol::{
    BatchWithProof, Header, Height, LedgerId, MemoryTree, RangeProof, Sequence, SignedHeader,
    TreeHead,
};

use crate::ledger::FinalChain;

/// Returns the receipt of message `sequence` to `destination`, as of the final header `tip`. Fails
/// with "not yet" if the source cannot tell. This may block.
pub fn source_receipt(
    ledger: &impl FinalChain,
    tip: &Header,
    destination: LedgerId,
    sequence: Sequence,
) -> Result<SourceReceipt, LedgerError> {
    let certified = ledger.with_host(|host| {
        let certificate = host.relay_state().settling_certificate(destination)?.clone();
        let chain = host.relay_state().lane_chain(destination)?;
        // The reader completes a chain that lacks its beginning.
        Some((chain.leading_to(&certificate.checkpoint).unwrap_or(chain), certificate))
    });
    let (chain, certificate) = certified.ok_or(LedgerError::NotYet)?;
    let (eras, settled) = settlement_position(tip, destination);
    let applied = certificate.checkpoint.applied(ledger.id()).unwrap_or_default();
    if sequence.0 >= settled.min(applied.size) {
        return Err(LedgerError::NotYet);
    }
    let prove_under = |head: &TreeHead| -> Result<Option<BatchWithProof>, LedgerError> {
        let batch = ledger.read_messages(destination, sequence..sequence.next(), head.size, 0)?;
        Ok(batch.verify(head).is_ok().then_some(batch))
    };
    // Section 7, "Outcomes": the source's own leaf is under the certified root.
    let batch = prove_under(&applied)?.ok_or(LedgerError::NotYet)?;

    // The first event that passed the message may name a false root. The newest may cover it too.
    let mut passed_at = tip.height;
    for count in [sequence.next().0, settled] {
        let has_passed = |it: &Header| settlement_position(it, destination) >= (eras, count);
        let signed_header = first_header(ledger, tip, has_passed)?;
        passed_at = passed_at.min(signed_header.header.height);
        let events = ledger.events_at(signed_header.header.height)?;
        for (index, event) in (0..).zip(&events) {
            let Event::Settled(settled) = event else { continue };
            if settled.destination != destination || settled.outcome(sequence).is_none() {
                continue;
            }
            let Some(BatchWithProof { proof: inclusion, .. }) = prove_under(&settled.head)? else {
                continue;
            };
            let tree = MemoryTree::from_iter(events.leaves());
            let path = RangeProof::build(&tree, index..index + 1, tree.size());
            let (path, settled) = (path.expect("the event is in the tree"), settled.clone());
            return Ok(SourceReceipt {
                chain,
                certificate,
                batch,
                signed_header,
                index,
                salt: events.salt(index),
                settled,
                path,
                inclusion,
            });
        }
    }
    // If the oldest header had passed the message already, the block that did so is gone.
    let oldest = first_header(ledger, tip, |_| true)?.header.height;
    Err(if passed_at <= oldest { LedgerError::Pruned } else { LedgerError::NotYet })
}

/// Finds, by binary search, the oldest stored header that satisfies `holds`. The predicate must
/// stay true once it is true, and hold for `tip`.
pub fn first_header(
    ledger: &impl FinalChain,
    tip: &Header,
    holds: impl Fn(&Header) -> bool,
) -> Result<SignedHeader, LedgerError> {
    first_header_within(ledger, 1..=tip.height.0, holds)
}

/// Like [`first_header`], if that header is known to have one of these `heights`.
pub fn first_header_within(
    ledger: &impl FinalChain,
    heights: std::ops::RangeInclusive<u64>,
    holds: impl Fn(&Header) -> bool,
) -> Result<SignedHeader, LedgerError> {
    let (mut low, mut high) = heights.into_inner();
    while low < high {
        let middle = low + (high - low) / 2;
        match ledger.header_from(Height(middle)) {
            Ok(it) if holds(&it.header) => high = middle,
            Ok(_) | Err(LedgerError::Pruned) => low = middle + 1,
            Err(error) => return Err(error),
        }
    }
    ledger.header_from(Height(high))
}
